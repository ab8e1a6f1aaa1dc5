//! Looks S3's name up as nodes' names are. `object_store` would give up just before a second name server was asked.

use std::fmt;
use std::panic::AssertUnwindSafe;

use anabranch_platform::{Env, Resolver};
use object_store::client::{DnsFuture, DnsResolver};

pub struct Lookups(AssertUnwindSafe<(Env, Resolver)>);

impl Lookups {
    pub fn new(env: &Env) -> Self {
        Self(AssertUnwindSafe((env.clone(), Resolver::of_system())))
    }
}

impl DnsResolver for Lookups {
    fn resolve(&self, name: &str) -> DnsFuture {
        let ((env, resolver), name) = (self.0.0.clone(), name.to_owned());
        Box::pin(async move {
            let mut found = Vec::from_iter(resolver.find(&name).await?.iter().map(|it| it.ip()));
            // Spreads connections over the store's servers.
            found.sort_by_cached_key(|_| env.random());
            Ok(found)
        })
    }
}

impl fmt::Debug for Lookups {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Lookups")
    }
}
