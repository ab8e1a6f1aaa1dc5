//! `read --share` and `position`.

use std::fs;

use crate::shell::Shell;

#[test]
fn two_shares_go_on_as_three_only_from_positions_that_were_joined_and_divided() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe(String::from_iter((0..300).map(|n| format!("k{n},{n}\n"))), "write s --key-separator ,");
    let mut read =
        Vec::from([0, 1].map(|i| shell.run(&format!("read s --share {i}/2 --position-file old-{i} -n 50"))));
    let old = [0, 1].map(|i| fs::read_to_string(shell.folder.path().join(format!("old-{i}"))).unwrap());
    shell.fails("", "read s --position-file old-0", "does not cover");
    shell.fails("", &format!("read s --share 1/3 --from {}", old[1]), "does not cover");
    shell.fails("", "read s --share 0/3 --position-file old-0", "keys of other shares");
    shell.fails("", "read s --share 3/3", "there is no share 3 of 3");

    let whole = shell.run(&format!("position join {}", old.join(" ")));
    for (i, position) in shell.run(&format!("position divide {whole} 3")).lines().enumerate() {
        fs::write(shell.folder.path().join("new"), position).unwrap();
        read.push(shell.run(&format!("read s --share {i}/3 --position-file new")));
    }
    let mut numbers =
        Vec::from_iter(read.iter().flat_map(|text| text.lines()).map(|n| n.parse::<u32>().unwrap()));
    numbers.sort_unstable();
    assert_eq!(numbers, Vec::from_iter(0..300));
}

#[test]
fn a_start_that_a_position_file_overrides_is_mentioned() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe("one", "write s");
    let [first, again] = [(); 2].map(|()| shell.output(b"", "read s --from head --position-file p"));
    assert_eq!((&*first.stdout, &*first.stderr), (&b"one\n"[..], &b""[..]));
    assert!(again.status.success() && again.stdout.is_empty());
    assert!(String::from_utf8_lossy(&again.stderr).contains("going on from the position file"));
}

/// Files in `/proc` are regular, take writes, and cannot be synced.
#[test]
fn no_position_is_noted_unless_the_output_has_been_synced() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe("one", "write s");
    let output = std::fs::File::options().write(true).open("/proc/thread-self/comm").unwrap();
    let read = shell.command("read s --position-file p").stdout(output).output().unwrap();
    assert!(String::from_utf8_lossy(&read.stderr).contains("cannot sync the output"), "{read:?}");
    assert_eq!(shell.run("read s --position-file p"), "one");
}

#[test]
fn a_position_file_that_is_a_link_stays_one_even_before_its_target_exists() {
    let shell = Shell::with_streams(&["s"]);
    for release in ["first", "second", "third"] {
        let folder = shell.folder.path().join(release);
        std::fs::create_dir(&folder).unwrap();
        std::os::unix::fs::symlink("../kept", folder.join("position")).unwrap();
        shell.pipe(release, "write s");
        assert_eq!(shell.run(&format!("read s --position-file {release}/position")), release);
    }
}
