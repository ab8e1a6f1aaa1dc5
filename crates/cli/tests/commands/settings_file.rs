//! A settings file beside flags that conflict with it.

use crate::shell::Shell;

/// The command, with this as its settings file.
fn with_file(shell: &Shell, file: &str, words: &str) -> String {
    std::fs::write(shell.folder.path().join("settings.toml"), file).unwrap();
    format!("--config settings.toml {words}")
}

#[test]
fn a_flag_overrides_the_values_that_conflict_with_it() {
    let shell = Shell::with_streams(&["s"]);
    for file in ["atomic = true", "[write]\nwriter = 'till'\nresume = true"] {
        let txn = shell.run("txn begin");
        shell.pipe("debit", &with_file(&shell, file, &format!("write s --txn {txn}")));
        shell.run(&format!("txn abort {txn}"));
    }
    assert_eq!(shell.run("read s"), "");
    shell.pipe("a,b", &with_file(&shell, "key-separator = ','", "write s --raw --key a,b"));
    assert_eq!(shell.run(&with_file(&shell, "json = true\n[read]\nraw = true", "read -- s")), "a,b");
    shell.pipe("a,b", &with_file(&shell, "key-separator = ','", "write s --tombstones"));
    assert_eq!(shell.json("read s")[1]["key"], "a,b");
    shell.run(&with_file(&shell, "no-compact = true", "stream create table --compact"));
    assert!(shell.json("stream describe table")[0]["compaction"].is_object());
}

#[test]
fn a_file_is_checked_as_flags_are() {
    let shell = Shell::at("127.0.0.1:1");
    for (file, words, saying) in [
        ("atomic = true\nwriter = 'till'", "write s", "cannot be used with"),
        ("keep-state = true\nclear-state = true", "group reset g --to head", "cannot be used with"),
        ("resume = true", "write s", "--writer"),
        ("[backup]\nkeep-for = '1s'", "backup prune backups", "--keep-last"),
        ("atomic = 1", "write s", "true or false"),
        ("key = ['a', 'b']", "write s", "multiple times"),
        ("secure = true", "up --insecure", "cannot be used with"),
    ] {
        shell.fails_with(&[2], "", &with_file(&shell, file, words), saying);
    }
}

#[test]
fn a_variable_that_turns_a_switch_off_overrides_the_file_and_conflicts_with_nothing() {
    let shell = Shell::with_streams(&["s"]);
    shell.pipe("a", "write s");
    for (words, wanted) in [("read s", "a\n"), ("read s --raw", "a")] {
        let mut read = shell.command(&with_file(&shell, "json = true", words));
        assert_eq!(read.env("ANABRANCH_JSON", "false").output().unwrap().stdout, wanted.as_bytes());
    }
}

#[test]
fn no_error_quotes_a_token() {
    let (shell, digits) = (Shell::at("127.0.0.1:1"), "5e".repeat(32));
    for (file, words) in [
        ("token = TOKEN", "status"),
        ("TOKEN", "status"),
        ("", "token revoke TOKEN"),
        ("", "status --token-file TOKEN --log-format json"),
    ] {
        let [file, words] = [file, words].map(|it| it.replace("TOKEN", &format!("anb_{digits}")));
        let said = String::from_utf8(shell.output(b"", &with_file(&shell, &file, &words)).stderr).unwrap();
        assert!(said.contains("error") && !said.contains(&digits), "{said}");
    }
}

#[test]
fn a_value_without_quotes_keeps_its_spelling() {
    let (shell, keys) =
        (Shell::with_streams(&["s"]), ["1.10", "1e3", "0x10", "+49", "1_000", "2027-01-08 18:00:00.50Z"]);
    for key in keys {
        shell.pipe(key, &with_file(&shell, &format!("key = {key} # Ours."), "write s"));
        assert_eq!(shell.run(&with_file(&shell, &format!("key = '{key}'\ncount = 1_000"), "read s")), key);
    }
}

#[test]
fn a_value_that_no_flag_could_have_is_refused() {
    let shell = Shell::at("127.0.0.1:1");
    for file in ["header = [{name = 'a', value = 'b'}]", "header = [['a=b']]"] {
        shell.fails_with(&[2], "", &with_file(&shell, file, "write s"), "as you would after --header");
    }
}

#[test]
fn a_huge_file_is_refused() {
    let shell = Shell::at("127.0.0.1:1");
    std::fs::write(shell.folder.path().join("huge"), "#".repeat(65 << 20)).unwrap();
    shell.fails_with(&[2], "", "status --config huge", "larger than 64 MiB");
}
