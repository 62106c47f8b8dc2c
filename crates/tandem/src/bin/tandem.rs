//! The daemon and the operator's commands.

fn main() -> std::process::ExitCode {
    tandem::main()
}
