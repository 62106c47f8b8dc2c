//! A relay inherits a migrating guest's connection from a will that has any messages, descriptors and text.
//! It must end that connection cleanly, and must answer for the dead daemon if the will is sound.
#![no_main]

use std::io::{IoSlice, Read};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use libfuzzer_sys::arbitrary::{self, Arbitrary};
use rustix::event::{EventfdFlags, eventfd};
use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::net::{
    AddressFamily, SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketFlags, SocketType,
    sendmsg, socketpair,
};
use serde_json::{Value, json};
use tandem_frontend::Relay;
use tandem_fuzz::{Word, distort};
use tandem_log::DiskId;
use tandem_protocol::{Export, Generation};
use vhost::vhost_user::message::FrontendReq::{self, *};

const FILE_BYTES: u64 = 1 << 18;
const MOST_MESSAGES: usize = 32;

#[derive(Arbitrary, Clone, Copy, Debug)]
enum Shared {
    Memory,
    Log,
    Eventfd,
}

#[derive(Arbitrary, Debug)]
struct Message {
    code: u8,
    flags: u8,
    body: Vec<Word>,
    file: Option<Shared>,
    /// How many descriptors the will claims for it, if that is not the truth.
    count: Option<Word>,
}

#[derive(Arbitrary, Debug)]
struct Input {
    /// Each is put at that place among the true messages.
    more: Vec<(u8, Message)>,
    unanswered: Option<Message>,
    /// How many bytes are left to take off the VMM's socket, and what is left to send to it.
    discard: Option<Word>,
    send: Option<Vec<u8>>,
    /// Laid over the start of the receipts.
    receipts: Vec<u8>,
    is_handing_over: bool,
    deaths: u8,
    flips: Vec<u8>,
}

impl Message {
    fn new(request: FrontendReq, body: &[u64], file: Option<Shared>) -> Self {
        let body = body.iter().copied().map(Word::Any).collect();
        Self { code: u32::from(request) as u8, flags: 1, body, file, count: None }
    }

    fn pack(&self) -> Value {
        let body: Vec<_> = self.body.iter().flat_map(|it| it.get().to_ne_bytes()).collect();
        let count = self.count.map_or(self.file.is_some().into(), Word::get);
        json!([self.code % 48, self.flags, body, count])
    }
}

/// A device with one running ring, whose VMM is logging.
fn true_setup() -> Vec<Message> {
    vec![
        Message::new(SET_LOG_BASE, &[8, 0], Some(Shared::Log)),
        Message::new(SET_FEATURES, &[1 << 32 | 1 << 30 | 1 << 26], None),
        Message::new(ADD_MEM_REG, &[0, 0, FILE_BYTES, 0, 0], Some(Shared::Memory)),
        Message::new(SET_VRING_NUM, &[8 << 32], None),
        Message::new(SET_VRING_ADDR, &[0, 0, 0x200, 0x100, 0x200], None),
        Message::new(SET_VRING_KICK, &[0], Some(Shared::Eventfd)),
        Message::new(SET_VRING_ENABLE, &[1 << 32], None),
    ]
}

fn shared_file() -> OwnedFd {
    let file = memfd_create("fuzz", MemfdFlags::CLOEXEC).unwrap();
    ftruncate(&file, FILE_BYTES).unwrap();
    file
}

/// A socket whose other end has sent one packet, and closed.
fn holding(text: &[u8], files: &[BorrowedFd]) -> OwnedFd {
    let (reader, writer) =
        socketpair(AddressFamily::UNIX, SocketType::SEQPACKET, SocketFlags::CLOEXEC, None).unwrap();
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(2 * MOST_MESSAGES))];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    assert!(ancillary.push(SendAncillaryMessage::ScmRights(files)));
    sendmsg(&writer, &[IoSlice::new(text)], &mut ancillary, SendFlags::DONTWAIT).unwrap();
    reader
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let Input { more, unanswered, discard, send, receipts, is_handing_over, deaths, flips } = input;
    let is_sound = more.is_empty() && unanswered.is_none() && flips.is_empty();
    let is_sound = is_sound && discard.is_none() && send.is_none() && !is_handing_over;
    let unanswered = unanswered.unwrap_or(Message::new(GET_VRING_BASE, &[0], None));
    let mut setup = true_setup();
    for (at, message) in more.into_iter().take(MOST_MESSAGES) {
        setup.insert(usize::from(at) % (setup.len() + 1), message);
    }
    let export = Export::new(DiskId(1), "d".into(), 1 << 30, Generation(1));
    let will = json!({
        "attachment": {"export": export, "allows_files": false, "has_booted_here": false},
        "setup": Vec::from_iter(setup.iter().map(Message::pack)),
        "unanswered": unanswered.pack(),
        "discard": discard.map(|it| ("Vmm", it.get())),
        "send": send.map(|it| ("Vmm", it)),
        "is_handing_over": is_handing_over,
        "deaths": deaths,
    });
    let text = distort(will.to_string().as_bytes(), &flips);
    // The relay would connect to an address, which could be any socket on this machine.
    let may_have_address =
        |it: Value| it["attachment"].as_object().is_none_or(|it| it.contains_key("address"));
    if serde_json::from_slice(&text).is_ok_and(may_have_address) {
        return;
    }

    let [(mut vmm, to_vmm), (dead, to_daemon)] = [(); 2].map(|()| UnixStream::pair().unwrap());
    let shared = [shared_file(), shared_file(), eventfd(0, EventfdFlags::CLOEXEC).unwrap()];
    let files = setup.iter().chain([&unanswered]).filter_map(|it| it.file);
    let files = files.map(|it| shared[it as usize].as_fd());
    let counts = shared_file();
    rustix::io::write(&counts, &receipts).unwrap();
    let first = [to_vmm.as_fd(), to_daemon.as_fd(), counts.as_fd()];
    let files = Vec::from_iter(first.into_iter().chain(files));
    let daemon = holding(b"safe", &[holding(&text, &files).as_fd()]);
    drop((to_vmm, to_daemon, dead));

    // A relay that holds a guest, or has sent a descriptor, waits for its VMM to go.
    std::thread::scope(|scope| {
        scope.spawn(|| Relay::serve(daemon).unwrap());
        if is_sound {
            let mut reply = Vec::new();
            vmm.read_to_end(&mut reply).unwrap();
            assert!(reply.starts_with(&u32::from(GET_VRING_BASE).to_ne_bytes()), "{reply:?}");
        }
        drop(vmm);
    });
});
