//! Shell completions and man pages, made from the same definitions as `--help`.

use std::io::Write;
use std::path::PathBuf;

use anyhow::Context;
use clap::CommandFactory;

/// The commands with which a program describes itself.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write a man page for each command
    Man {
        /// Where to put them
        dir: PathBuf,
    },
}

/// Describes the program whose command line is `Cli`.
pub fn run<Cli: CommandFactory>(command: Command) -> anyhow::Result<()> {
    let mut program = Cli::command();
    match command {
        Command::Completions { shell } => {
            let (name, mut script) = (program.get_name().to_owned(), Vec::new());
            clap_complete::generate(shell, &mut program, name, &mut script);
            Ok(std::io::stdout().write_all(&script)?)
        }
        Command::Man { dir } => std::fs::create_dir_all(&dir)
            .and_then(|()| clap_mangen::generate_to(program, &dir))
            .with_context(|| format!("cannot write to {}", dir.display())),
    }
}
