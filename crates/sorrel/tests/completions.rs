//! `sorrel completions`, loaded by a real shell.

use std::process::Command;

#[test]
fn completes_subcommand_in_bash() {
    let script = r#"
        eval "$("$0" completions bash)"
        COMP_WORDS=(sorrel device li) COMP_CWORD=2
        _sorrel sorrel li device
        echo "${COMPREPLY[@]}"
    "#;
    let arguments = ["-c", script, env!("CARGO_BIN_EXE_sorrel")];
    let output = Command::new("bash").args(arguments).output().unwrap();

    assert_eq!(output.stdout, b"link\n", "{output:?}");
}
