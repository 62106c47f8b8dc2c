//! Sends one session's SCSI commands down one kernel path. systemd starts it, with a connection as its standard input.

fn main() -> std::io::Result<()> {
    tandem_array::carrier::run()
}
