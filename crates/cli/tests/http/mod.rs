//! All that is served over HTTP, as curl, Prometheus and a browser see it from real clusters.

mod api;
mod browser;
mod crowding;
mod deploy;
mod documents;
mod drafts;
mod groups;
mod health;
mod late_calls;
mod limits;
mod monitoring;
mod openapi;
mod ordinary_bodies;
mod page;
mod passed_over;
mod s3;
mod security;
mod shares;
mod tables;
mod uncounted;

use anabranch_drills::Site;
use anabranch_processes::{Plan, Role};

use crate::BINARY;

fn site() -> Site {
    site_with(|plan| plan)
}

fn site_with(adjust: impl FnOnce(Plan) -> Plan) -> Site {
    let serving = |plan| Plan { http: Some([].into()), ..plan }.flag(Role::LogServer, "--budget=512MiB");
    Site::start(BINARY, |plan| adjust(serving(plan))).unwrap()
}

fn address(site: &Site, role: Role, index: usize) -> String {
    site.nodes(role).nth(index).unwrap().http.as_ref().unwrap().to_string()
}

fn url(site: &Site, role: Role, index: usize) -> String {
    format!("http://{}", address(site, role, index))
}

fn in_repository(path: &str) -> std::path::PathBuf {
    std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

#[track_caller]
fn wait_until(what: &str, mut holds: impl FnMut() -> bool) {
    anabranch_processes::wait_for(what, || Ok(holds().then_some(()))).unwrap();
}
