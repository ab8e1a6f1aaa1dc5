//! Both registries as real processes: one suite that each must pass, and the faults that only etcd survives.

mod conformance;
mod deployment;
mod etcd_errors;
mod etcd_faults;
mod full_etcd;
mod incarnations;
mod load;
mod lone_etcd;
mod members;
mod race;
mod strays;
