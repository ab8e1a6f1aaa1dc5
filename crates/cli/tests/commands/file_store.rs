use anabranch_model::ErrorKind;
use anabranch_platform::Env;
use anabranch_processes::Process;
use anabranch_storage::LongTerm;
use anabranch_storage::file_store::FileStore;

use crate::shell::Shell;

#[tokio::test]
async fn a_file_store_takes_new_conditions_while_it_runs_and_keeps_its_objects_through_a_crash() {
    let shell = Shell::at("unused:1");
    let mut process = Process::start_node(shell.command("file-store --data-dir objects --outage")).unwrap();
    let address = process.listening().unwrap();
    let store = FileStore::new(&Env::real(), std::slice::from_ref(&address));
    assert_eq!(store.put("a/b", vec!["kept".into()]).await.unwrap_err().kind(), ErrorKind::NotApplied);
    shell.run(&format!("file-store set {address} --write-cap 1MB"));
    store.put("a/b", vec!["kept".into()]).await.unwrap();

    process.restart().unwrap();
    let address = process.listening().unwrap();
    shell.run(&format!("file-store set {address}"));
    assert_eq!(FileStore::new(&Env::real(), &[address]).get("a/b", 0..9).await.unwrap(), "kept");
}
