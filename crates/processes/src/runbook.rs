//! Runs the commands in a document, so that what an operator is told to type is tested.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, bail, ensure};

const RUNBOOK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/operate");

/// No other machine is reached. Each `ssh` is printed instead, and waits for a line that says it has been done.
/// A node is given the name that it has in tests, and a command that fails ends the script even in the middle of a list.
const PRELUDE: &str = r#"
exec 3>&1 4<&0 </dev/null
ssh() { echo "ssh $*" >&3; read -r <&4; }
jq() { command jq "$@" | sed 's/^controller-0$/m1/; s/^controller-1$/m2/; s/^controller-2$/m3/'; }
anabranch() {
    if [[ $1 = node && $4 = m[0-9] ]]; then set -- "$1" "$2" "$3" "$3-$((${4#m} - 1))"; fi
    "$PROGRAM" "$@" || exit
}
"#;

/// The blocks of shell commands in one section of the runbook, whichever of its pages has that.
pub fn blocks<const N: usize>(heading: &str) -> Result<[String; N]> {
    let mut found = Vec::new();
    for entry in fs::read_dir(RUNBOOK).context(RUNBOOK)? {
        let path = entry?.path();
        if path.extension().is_some_and(|it| it == "md") {
            let page = fs::read_to_string(path)?;
            found.extend(page.split(&format!("\n## {heading}\n")).skip(1).map(str::to_owned));
        }
    }
    let [rest] = &found[..] else { bail!("{} sections are named {heading:?}", found.len()) };
    let section = rest.split("\n## ").next().unwrap_or(rest);
    let blocks =
        section.split("```sh\n").skip(1).filter_map(|rest| Some(rest.split_once("```")?.0.to_owned()));
    Vec::from_iter(blocks).try_into().ok().with_context(|| format!("{heading:?} should have {N} blocks"))
}

/// A shell for `script`, in which `anabranch` is `program`. Give it its folder and variables, and then [`run`] it.
pub fn shell(program: &Path, script: &str) -> Command {
    let mut shell = Command::new("bash");
    shell.args(["-eo", "pipefail", "-c", &format!("{PRELUDE}{script}")]).env("PROGRAM", program);
    shell
}

/// Gives what it printed. `ssh` is given a machine's name and the words of a command, and must do what that would.
pub fn run(shell: &mut Command, mut ssh: impl FnMut(&str, &[&str]) -> Result<()>) -> Result<String> {
    let mut child = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let (mut answers, mut printed) = (child.stdin.take().expect("it is piped"), String::new());
    let served = BufReader::new(child.stdout.take().expect("it is piped")).lines().try_for_each(|line| {
        let line = line?;
        match Vec::from_iter(line.split(' '))[..] {
            ["ssh", machine, ref command @ ..] => {
                ssh(machine, command).and_then(|()| Ok(writeln!(answers)?))?
            }
            _ => printed += &format!("{line}\n"),
        }
        anyhow::Ok(())
    });
    drop(answers);
    let status = child.wait()?;
    served?;
    ensure!(status.success(), "the runbook's commands failed, having printed: {printed}");
    Ok(printed)
}

/// The runbook's machines are `m1`, `m2` and so on.
pub fn machine_index(name: &str) -> Result<usize> {
    Ok(name.strip_prefix('m').context("it names no machine")?.parse::<usize>()? - 1)
}
