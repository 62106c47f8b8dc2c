//! The daemon and the operator's commands.

fn main() {
    tandem::main()
}
