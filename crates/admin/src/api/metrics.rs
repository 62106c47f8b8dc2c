//! A host's figures, for Prometheus. They are read at each scrape, so they cost the data path
//! nothing in between, and a figure that can't be known is left out.

use std::collections::BTreeMap;
use std::fmt;

use hdrhistogram::Histogram;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeCounterValue, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use tandem_protocol::{Counters, DiskFigures, DiskReport, HostReport, PeerTiming, Policy, Timing};
use tandem_registry::Fleet;
use tandem_runtime::Latencies;

use super::latency::BOUNDS_MICROS;
use super::{Buckets, HostStatus};
use crate::view::{State, underprotected_bytes, word};

pub(super) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// A name, what it means, and how to read it.
type Metric<T, V> = (&'static str, &'static str, fn(&T) -> V);

#[rustfmt::skip]
const HOST_GAUGES: &[Metric<HostReport, Option<f64>>] = &[
    ("ready", "Whether it has learned its disks", |it| Some(it.ready.into())),
    ("flash_failing", "Whether its flash has stopped counting as a copy", |it| Some(it.flash_failing.into())),
    ("flash_bytes", "The size of its flash", |it| Some(it.flash_bytes as f64)),
    ("held_bytes", "Flash that holds records still needed", |it| Some(it.held_bytes as f64)),
    ("cached_bytes", "Flash that holds clean data", |it| Some(it.cached_bytes as f64)),
    ("index_bytes", "RAM in indexes", |it| Some(it.index_bytes as f64)),
    ("drive_writes_per_day", "How fast it has lately worn its flash", |it| it.drive_writes_per_day),
    ("array_window", "Destage requests kept in flight", |it| Some(it.array_window.into())),
    ("time_to_full_seconds", "When writers will be slowed", |it| it.seconds_to_full),
    ("time_to_drain_seconds", "When it would be clean if writes stopped", |it| it.seconds_to_drain),
];

#[rustfmt::skip]
const HOST_COUNTERS: &[Metric<Counters, u64>] = &[
    ("takeovers", "Takeovers completed", |it| it.takeovers),
    ("handovers", "Disks received by migration", |it| it.handovers),
    ("hedges", "Times that late records went to a standby", |it| it.hedges),
    ("write_throughs", "Writes that went straight to the array", |it| it.write_throughs),
    ("journal_bytes", "Bytes appended to array journals", |it| it.journal_bytes),
    ("flash_written_bytes", "Bytes of records written to flash", |it| it.flash_written_bytes),
    ("relogged_bytes", "Bytes logged again to spare the array", |it| it.relogged_bytes),
    ("repaired_bytes", "Bytes copied to restore protection", |it| it.repaired_bytes),
    ("damaged_segments", "Times that a segment was found damaged", |it| it.damaged_segments),
    ("array_medium_errors", "Array commands that met a bad sector", |it| it.array_medium_errors),
    ("array_rejections", "Array commands turned down otherwise", |it| it.array_rejections),
    ("array_timeouts", "Array commands that missed their deadline", |it| it.array_timeouts),
    ("array_logins", "Attempts to connect to a volume and fence it", |it| it.array_logins),
    ("rejected_records", "Records from peers that failed their checks", |it| it.rejected_records),
];

#[rustfmt::skip]
const DISK_GAUGES: &[Metric<DiskFigures, Option<f64>>] = &[
    ("dirty_bytes", "Data not yet in place on the array", |it| Some(it.dirty_bytes? as f64)),
    ("dirty_age_seconds", "The age of the oldest data in its log", |it| it.dirty_age_seconds),
    ("log_bytes", "The log above the watermark", |it| Some(it.log_bytes as f64)),
    ("underprotected_bytes", "Log with too few copies", |it| Some(underprotected_bytes(it)? as f64)),
    ("write_set_sound", "Whether all its write set answers", |it| Some(it.write_set_sound.into())),
    ("stamps_refused", "Whether the array refuses its stamps", |it| Some(it.stamps_refused.into())),
    ("time_to_full_seconds", "When its writes will be slowed", |it| it.seconds_to_full),
    ("time_to_drain_seconds", "When it would be clean if writes stopped", |it| it.seconds_to_drain),
];

#[rustfmt::skip]
const DISK_COUNTERS: &[Metric<DiskFigures, u64>] = &[
    ("guest_writes", "Writes, trims and write-zeroes acknowledged", |it| it.guest_writes),
    ("array_writes", "Write requests sent to the array", |it| it.array_writes),
    ("array_write_ops", "Array writes, one for each started array_operation_bytes", |it| it.array_write_ops),
    ("read_hits", "Reads answered without the array", |it| it.read_hits),
    ("read_misses", "Reads that needed the array", |it| it.read_misses),
];

#[derive(Debug)]
struct Scrape {
    status: HostStatus,
    latencies: Latencies,
    fleet: Fleet,
}

pub(super) fn render(status: HostStatus, latencies: Latencies, fleet: Fleet) -> String {
    let host = ("host".into(), status.host.to_string().into());
    let mut registry = Registry::with_prefix_and_labels("tandem", [host].into_iter());
    registry.register_collector(Box::new(Scrape { status, latencies, fleet }));
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a String takes any text");
    page
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let mut page = Page(encoder);
        self.host(&mut page)?;
        self.drives(&mut page)?;
        self.disks(&mut page)?;
        self.timings(&mut page)?;
        self.slowdowns(&mut page)?;
        self.disk_traffic(&mut page)?;
        let Latencies { read, write, flush, .. } = &self.latencies;
        let series = [("read", read), ("write", write), ("flush", flush)];
        page.durations("request_duration_seconds", series.map(|(op, it)| ([("op", op)], it)))
    }
}

impl Scrape {
    fn host(&self, page: &mut Page<'_>) -> fmt::Result {
        let HostStatus { report, version, etcd_trouble, .. } = &self.status;
        for (name, help, read) in HOST_GAUGES {
            page.gauge(&format!("host_{name}"), help, read(report).map(|value| ([], value)))?;
        }
        for (name, help, read) in HOST_COUNTERS {
            page.counter(&format!("host_{name}"), help, [([], read(&report.counters))])?;
        }
        page.gauge("host_version", "Its daemon's version", [([("version", &**version)], 1.0)])?;
        let ends = self.status.certificate_ends.map(|seconds| ([], seconds as f64));
        let help = "When its certificate or its authority's ends";
        page.gauge("host_certificate_end_timestamp_seconds", help, ends)?;
        let ends = self.status.etcd_certificate_ends.map(|seconds| ([], seconds as f64));
        let help = "When the first of the certificates of etcd's members ends";
        page.gauge("host_etcd_certificate_end_timestamp_seconds", help, ends)?;
        let reachable = etcd_trouble.is_none().into();
        page.gauge(
            "host_etcd_reachable",
            "Whether it can reach etcd, and etcd has space",
            [([], reachable)],
        )?;
        let help = "Whether etcd has lost data, and takes no changes until it is recovered";
        page.gauge("host_etcd_halted", help, [([], self.status.etcd_halted.into())])?;
        // Only the absent are listed, so that the series do not grow with the square of the fleet.
        let absent = self.fleet.iter().filter(|(_, it)| !it.live && !it.record.is_retired());
        let absent = absent.filter(|(_, it)| !it.record.evacuating);
        let absent = absent.map(|(peer, _)| ([("peer", peer.as_str())], 1.0));
        page.gauge("peer_absent", "A host in service whose lease has lapsed", absent)
    }

    fn drives(&self, page: &mut Page<'_>) -> fmt::Result {
        let drives = || {
            let labelled = self.status.drives.iter();
            labelled.map(|it| ([("drive", it.name()), ("id", it.id.as_deref().unwrap_or(""))], it))
        };
        let faults = drives().map(|(labels, it)| (labels, it.state.is_faulty().into()));
        page.gauge("drive_out", "Whether it is failing, missing, old or unused", faults)?;
        let sizes = drives().filter_map(|(labels, it)| Some((labels, it.bytes? as f64)));
        page.gauge("drive_bytes", "The room that it has for records", sizes)?;
        let held = drives().filter_map(|(labels, it)| Some((labels, it.held_bytes? as f64)));
        page.gauge("drive_held_bytes", "How much of it holds records still needed", held)
    }

    fn disks(&self, page: &mut Page<'_>) -> fmt::Result {
        let disks = &self.status.report.disks;
        let owned =
            || disks.iter().filter_map(|it| Some(([("disk", &*it.name)], it.figures.as_ref()?)));
        for (name, help, read) in DISK_GAUGES {
            let known = owned().filter_map(|(labels, figures)| Some((labels, read(figures)?)));
            page.gauge(&format!("disk_{name}"), help, known)?;
        }
        for (name, help, read) in DISK_COUNTERS {
            let counts = owned().map(|(labels, figures)| (labels, read(figures)));
            page.counter(&format!("disk_{name}"), help, counts)?;
        }
        let states: Vec<_> =
            disks.iter().map(|it| State::of(it.state, it.detached).to_string()).collect();
        let labels =
            disks.iter().zip(&states).map(|(it, state)| [("disk", &*it.name), ("state", state)]);
        page.gauge("disk_state", "What it is doing", labels.map(|labels| (labels, 1.0)))?;
        let wanted = |it: &DiskReport| (it.policy == Policy::WriteBack).into();
        let policies = disks.iter().map(|it| ([("disk", &*it.name)], wanted(it)));
        page.gauge("disk_write_back_wanted", "Whether its policy is write-back", policies)?;
        let broken =
            disks.iter().filter(|it| it.checkpoint_broken).map(|it| ([("disk", &*it.name)], 1.0));
        page.gauge(
            "disk_checkpoint_broken",
            "A checkpoint that has broken, until it is released",
            broken,
        )?;
        let epochs = disks.iter().map(|it| ([("disk", &*it.name)], it.epoch.0 as f64));
        page.gauge("disk_epoch", "The epoch of this host's claim", epochs)
    }

    fn disk_traffic(&self, page: &mut Page<'_>) -> fmt::Result {
        let disks = self.status.report.disks.iter();
        let disks = disks.filter_map(|it| Some((&*it.name, self.latencies.disks.get(&it.disk)?)));
        fn by_op<'a, V, const N: usize>(
            disk: &'a str,
            values: [(&'a str, V); N],
        ) -> [(Labels<'a, 2>, V); N] {
            values.map(|(op, value)| ([("disk", disk), ("op", op)], value))
        }
        let requests = disks.clone().flat_map(|(disk, it)| {
            by_op(disk, [("read", it.read.len()), ("write", it.write.len()), ("flush", it.flushes)])
        });
        page.counter("disk_requests", "Requests answered on this host", requests)?;
        let bytes = disks.clone().flat_map(|(disk, it)| {
            by_op(disk, [("read", it.read_bytes), ("write", it.written_bytes)])
        });
        page.counter("disk_bytes", "The data of those requests", bytes)?;
        let durations =
            disks.flat_map(|(disk, it)| by_op(disk, [("read", &it.read), ("write", &it.write)]));
        page.durations("disk_request_duration_seconds", durations)
    }

    fn timings(&self, page: &mut Page<'_>) -> fmt::Result {
        let disks = self.status.report.disks.iter();
        let owned =
            || disks.clone().filter_map(|it| Some((&*it.name, &it.figures.as_ref()?.timings)));
        let flash = mean(owned().filter_map(|(_, it)| it.own_flash)).map(|mean| ([], mean));
        page.gauge("host_flash_write_seconds", "Its guests' recent writes to its flash", flash)?;
        let array = mean(owned().filter_map(|(_, it)| it.array)).map(|mean| ([], mean));
        page.gauge("host_array_seconds", "Its recent commands to the array", array)?;

        let mut peers = BTreeMap::<_, Vec<_>>::new();
        for timing in owned().flat_map(|(_, it)| &it.peers) {
            peers.entry(timing.host.as_str()).or_default().push(timing);
        }
        let by_peer = |part: fn(&PeerTiming) -> Timing| {
            peers.iter().filter_map(move |(peer, all)| {
                Some(([("peer", *peer)], mean(all.iter().map(|it| part(it)))?))
            })
        };
        let help = "Recent writes to a mirror's flash, as the mirror reports them";
        page.gauge("peer_flash_write_seconds", help, by_peer(|it| it.flash))?;
        let help = "Recent round trips to a mirror, without the mirror's own time";
        page.gauge("peer_link_seconds", help, by_peer(|it| it.link))?;

        let held = owned().flat_map(|(disk, it)| {
            [
                ("write-limit", it.limited_seconds),
                ("read-limit", it.read_limited_seconds),
                ("bandwidth-limit", it.bandwidth_limited_seconds),
                ("full-cache", it.throttled_seconds),
            ]
            .map(|(cause, seconds)| ([("disk", disk), ("cause", cause)], seconds))
        });
        page.counter("disk_held_seconds", "Time for which its requests were held back", held)
    }

    fn slowdowns(&self, page: &mut Page<'_>) -> fmt::Result {
        let disks = self.status.report.disks.iter();
        let all =
            disks.flat_map(|disk| disk.slow.iter().map(move |it| (disk, it, word(&it.cause))));
        let all: Vec<_> = all.collect();
        let series = all.iter().map(|(disk, slowdown, cause)| {
            // Labelling by the host at fault lets one alert stand for all the disks that it slows.
            let at = slowdown.peer.as_ref().unwrap_or(&self.status.host);
            ([("disk", &*disk.name), ("cause", cause), ("at", at.as_str())], 1.0)
        });
        page.gauge("disk_slow", "A cause of its slowness, and the host that it is at", series)
    }
}

/// The mean of all the operations that these describe.
fn mean(timings: impl Iterator<Item = Timing>) -> Option<f64> {
    let add = |(seconds, count), it: Timing| {
        (seconds + it.mean_seconds * it.count as f64, count + it.count)
    };
    let (seconds, count) = timings.fold((0.0, 0), add);
    (count > 0).then(|| seconds / count as f64)
}

struct Page<'a>(DescriptorEncoder<'a>);

type Labels<'a, const N: usize> = [(&'a str, &'a str); N];

impl Page<'_> {
    fn gauge<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (Labels<'a, N>, f64)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        series.into_iter().try_for_each(|(labels, value)| match N {
            0 => metric.encode_gauge(&value),
            _ => metric.encode_family(&labels)?.encode_gauge(&value),
        })
    }

    fn counter<'a, const N: usize, V: EncodeCounterValue>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = (Labels<'a, N>, V)>,
    ) -> fmt::Result {
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        series.into_iter().try_for_each(|(labels, value)| match N {
            0 => metric.encode_counter::<NoLabelSet, _, u64>(&value, None),
            _ => metric.encode_family(&labels)?.encode_counter::<NoLabelSet, _, u64>(&value, None),
        })
    }

    fn durations<'a, const N: usize>(
        &mut self,
        name: &str,
        series: impl IntoIterator<Item = (Labels<'a, N>, &'a Histogram<u64>)>,
    ) -> fmt::Result {
        let help = "From a request's arrival to its answer";
        let mut metric = self.0.encode_descriptor(name, help, None, MetricType::Histogram)?;
        for (labels, nanos) in series {
            let buckets = Buckets::new(nanos);
            let bounds =
                BOUNDS_MICROS.iter().map(|micros| *micros as f64 / 1e6).chain([f64::INFINITY]);
            let counts: Vec<_> = bounds.zip(buckets.counts).collect();
            let (sum, total) = (buckets.sum_seconds, buckets.total());
            metric
                .encode_family(&labels)?
                .encode_histogram::<NoLabelSet>(sum, total, &counts, None)?;
        }
        Ok(())
    }
}
