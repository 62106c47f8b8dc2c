//! LIO's answer to REPORT TARGET PORT GROUPS.
#![no_main]

use tandem_array::count_target_ports;

libfuzzer_sys::fuzz_target!(|report: &[u8]| {
    let Some(ports) = count_target_ports(report) else { return };
    let len = 4 + u32::from_be_bytes(*report.first_chunk().unwrap()) as usize;
    assert!(4 * ports < len);
    // What follows the stated length does not count, and a report that is cut short has no count.
    assert_eq!(count_target_ports(&report[..len]), Some(ports));
    assert_eq!(count_target_ports(&report[..len - 1]), None);
});
