//! Writes the seed inputs of every target into the corpus directory that the argument names.

use std::path::PathBuf;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let argument = env::args_os().nth(1);
    let corpus_directory =
        PathBuf::from(argument.ok_or(io::Error::other("usage: write_seeds DIRECTORY"))?);
    for target in sorrel_fuzz::TARGETS {
        let directory = corpus_directory.join(target.name);
        fs::create_dir_all(&directory)?;
        for (index, seed) in (target.list_seeds)().into_iter().enumerate() {
            fs::write(directory.join(format!("seed-{index}")), seed)?;
        }
    }
    Ok(())
}
