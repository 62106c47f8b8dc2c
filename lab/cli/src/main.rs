//! Everything for trying and testing Tandem.

fn main() -> std::process::ExitCode {
    tandem_lab::main()
}
