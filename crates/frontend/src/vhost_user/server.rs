//! One vhost-user connection: requests on their way from the rings to the host, and back.

use std::collections::VecDeque;
use std::io;
use std::os::unix::net::UnixStream;

use bytes::{Bytes, BytesMut};
use slab::Slab;
use tandem_log::buffer;
use tandem_protocol::{Export, GuestError, GuestOp};

use super::block::{Command, Request, Status};
use super::control::Control;
use super::device::Device;
use super::{Fault, Kicks, Violation};
use crate::budget::{Effect, Permit};
use crate::connection::{Connection, Hangup, Intake, Session, TURN_BYTES, TURN_REQUESTS};

/// The tag of [`GuestOp::Arrive`], whose answer nobody waits for.
const ARRIVAL: u64 = u64::MAX;
/// Long chains of tiny buffers take time too, though they carry little data.
const TURN_DESCRIPTORS: usize = 256;

pub struct Server {
    control: Control,
    device: Device,
    traffic: Traffic,
}

/// A request that has left its ring, and not yet reached the host.
struct Incoming {
    request: Request,
    permit: Option<Permit>,
    data: BytesMut,
}

/// A read whose data is being copied to the guest.
struct Outgoing {
    request: Request,
    data: Bytes,
    _permit: Permit,
}

#[derive(Default)]
struct Traffic {
    incoming: Option<Incoming>,
    submitted: Slab<Request>,
    outgoing: VecDeque<Outgoing>,
}

impl Traffic {
    fn is_empty(&self) -> bool {
        self.incoming.is_none() && self.submitted.is_empty() && self.outgoing.is_empty()
    }

    /// One turn of taking requests, and new ones only if `open`. Returns whether it got anywhere.
    fn take(
        &mut self,
        device: &mut Device,
        open: bool,
        session: &Session,
        intake: &mut Intake,
    ) -> Result<bool, Fault> {
        let (mut room_bytes, mut descriptors, mut progressed) = (TURN_BYTES, 0, false);
        for _ in 0..TURN_REQUESTS {
            let mut incoming = match self.incoming.take() {
                Some(incoming) => incoming,
                None if descriptors >= TURN_DESCRIPTORS => return Ok(true),
                None if !open || device.is_empty() => break,
                None => match device.take()? {
                    Some(request) => {
                        descriptors += request.descriptors;
                        Incoming { request, permit: None, data: BytesMut::new() }
                    }
                    None => break,
                },
            };
            let op = incoming.prepare(device, session, &mut room_bytes)?;
            progressed |= incoming.permit.is_some();
            match (op, incoming.request.command, incoming.permit.take()) {
                // What was read since is not the guest's.
                _ if device.memory.fuse.is_blown() => return Ok(true),
                (_, Command::Finish(status), Some(_)) => {
                    device.complete(incoming.request, status)?
                }
                (Some(op), _, Some(permit)) => {
                    let tag = self.submitted.insert(incoming.request) as u64;
                    intake.submit(session, tag, permit, op);
                }
                (.., permit) => {
                    self.incoming = Some(Incoming { permit, ..incoming });
                    break;
                }
            }
        }
        Ok(progressed)
    }

    /// One turn of copying reads out.
    fn deliver(&mut self, device: &mut Device) -> Result<(), Fault> {
        let mut room_bytes = TURN_BYTES;
        while let Some(mut read) = self.outgoing.pop_front() {
            let part = read.data.split_to(read.data.len().min(room_bytes));
            room_bytes -= part.len();
            read.request.data.scatter(&device.memory, &part)?;
            read.request.written_bytes += part.len();
            if !read.data.is_empty() {
                self.outgoing.push_front(read);
                break;
            }
            device.complete(read.request, Status::Ok)?;
        }
        Ok(())
    }
}

impl Incoming {
    /// Gets a permit and copies the data, as far as it can. Returns the result once that is done.
    fn prepare(
        &mut self,
        device: &Device,
        session: &Session,
        room_bytes: &mut usize,
    ) -> Result<Option<GuestOp>, Fault> {
        let (data_bytes, effect) = match self.request.command {
            Command::Read { len, .. } => (len, Effect::None),
            Command::Write { len, .. } => (len, Effect::Writes),
            Command::Zero { .. } => (0, Effect::Writes),
            Command::Flush | Command::Finish(_) => (0, Effect::None),
        };
        self.permit = self.permit.take().or_else(|| session.budget.admit(data_bytes, effect));
        Ok(match self.request.command {
            _ if self.permit.is_none() => None,
            Command::Read { offset, len } => Some(GuestOp::Read { offset, len }),
            Command::Zero { offset, len } => Some(GuestOp::Zero { offset, len }),
            Command::Flush => Some(GuestOp::Flush),
            Command::Finish(_) => None,
            Command::Write { offset, .. } => {
                let source = &mut self.request.data;
                let count = source.len().min(*room_bytes);
                *room_bytes -= count;
                if self.data.capacity() == 0 {
                    self.data = buffer::take(source.len());
                }
                source.gather(&device.memory, &mut self.data, count)?;
                let whole = source.len() == 0;
                whole
                    .then(|| GuestOp::Write { offset, data: std::mem::take(&mut self.data).into() })
            }
        })
    }
}

impl Server {
    pub fn new(socket: UnixStream, export: &Export, kicks: Kicks) -> io::Result<Self> {
        let [device, blank] = [(); 2].map(|()| Device::new(export.clone(), kicks.clone()));
        Ok(Self { control: Control::new(socket, blank)?, device, traffic: Traffic::default() })
    }
}

impl Connection for Server {
    fn ready(&mut self, event: &mio::event::Event) {
        self.control.ready(event);
    }

    fn poll(&mut self, session: &Session, intake: &mut Intake) -> Result<bool, Hangup> {
        let mut progressed = self.control.poll(&mut self.device, self.traffic.is_empty())?;
        let device = &mut self.device;
        if device.arrived
            && let Some(permit) = session.budget.admit(0, Effect::None)
        {
            device.arrived = false;
            intake.submit(session, ARRIVAL, permit, GuestOp::Arrive);
            progressed = true;
        }
        let taken = self.traffic.take(device, !self.control.is_stopping(), session, intake);
        progressed |= device.contain(taken).unwrap_or(true);
        if device.memory.fuse.is_blown() {
            return Err(Violation::Truncated.into());
        }
        Ok(progressed)
    }

    fn answer(&mut self, tag: u64, result: Result<Bytes, GuestError>, permit: Permit) {
        let Some(request) = self.traffic.submitted.try_remove(tag as usize) else { return };
        let status = match result {
            Ok(data) if data.is_empty() => Status::Ok,
            Ok(data) => {
                return self.traffic.outgoing.push_back(Outgoing {
                    request,
                    data,
                    _permit: permit,
                });
            }
            Err(_) => Status::IoError,
        };
        let device = &mut self.device;
        let completed = device.complete(request, status);
        device.contain(completed);
    }

    fn flush(&mut self) -> Result<bool, Hangup> {
        let progressed = !self.traffic.outgoing.is_empty();
        let device = &mut self.device;
        let delivered = self.traffic.deliver(device);
        device.contain(delivered);
        device.announce();
        Ok(progressed)
    }

    /// Rings have no events of their own.
    fn is_idle(&self) -> bool {
        false
    }

    fn is_established(&self) -> bool {
        !self.device.slots.is_empty()
    }

    fn prepare_to_sleep(&mut self) -> bool {
        // Either of these waits for an answer, which will end the sleep itself.
        if self.control.is_stopping() || self.traffic.incoming.is_some() {
            return true;
        }
        let device = &mut self.device;
        let overtaken = device.arm();
        device.contain(overtaken) == Some(false)
    }
}
