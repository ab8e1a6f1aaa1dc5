//! Ties each request to its number on the wire and to the type of its reply.

use serde::{Serialize, de::DeserializeOwned};

use super::Unparsed;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Method {
    pub service: u8,
    pub call: u8,
}

pub trait Call: Serialize + DeserializeOwned + Send + 'static {
    const METHOD: Method;
    type Reply: Serialize + DeserializeOwned + Send + 'static;
}

/// An enum with one variant for each call that a server answers. Made by `service!`.
pub trait Service: Sized + 'static {
    const NUMBER: u8;
    const CALLS: &[(Method, &str)];

    /// Gives `None`, having told the caller why, if the call is unknown or malformed.
    fn parse(call: Unparsed) -> Option<Self>;

    fn visit_calls(visitor: &mut impl CallVisitor);
}

/// Is shown the type of each of a service's calls.
pub trait CallVisitor {
    fn visit<C: Call>(&mut self);
}

/// Declares a service. Numbers are part of the protocol: never change one, or use one again.
#[macro_export]
macro_rules! service {
    ($(#[$doc:meta])* $service:ident = $number:literal { $($call_number:literal: $call:ident -> $reply:ty,)* }) => {
        $(#[$doc])*
        pub enum $service {
            $($call($crate::rpc::Inbound<$call>),)*
        }

        impl $service {
            pub fn body(&self) -> &[u8] {
                match self {
                    $(Self::$call(call) => &call.body,)*
                }
            }

            /// With the call's name.
            pub fn encode_request(&self) -> (&'static str, Vec<u8>) {
                match self {
                    $(Self::$call(call) => (stringify!($call), ::anabranch_model::codec::encode(&call.request)),)*
                }
            }

            pub fn charge_to(&mut self, account: &::std::sync::Arc<::std::sync::atomic::AtomicU64>) {
                match self {
                    $(Self::$call(call) => call.responder.charge_to(account),)*
                }
            }

            pub fn is_charged_to(&self, account: &::std::sync::Arc<::std::sync::atomic::AtomicU64>) -> bool {
                match self {
                    $(Self::$call(call) => call.responder.is_charged_to(account),)*
                }
            }

            /// Turns the call away, whichever it is.
            pub fn fail(self, error: &::anabranch_model::Error) {
                match self {
                    $(Self::$call(call) => call.responder.fail(error),)*
                }
            }
        }

        $(impl $crate::rpc::Call for $call {
            const METHOD: $crate::rpc::Method = $crate::rpc::Method { service: $number, call: $call_number };
            type Reply = $reply;
        })*

        impl $crate::rpc::Service for $service {
            const NUMBER: u8 = $number;
            const CALLS: &[($crate::rpc::Method, &str)] = &[$((<$call as $crate::rpc::Call>::METHOD, stringify!($call)),)*];

            fn visit_calls(visitor: &mut impl $crate::rpc::CallVisitor) {
                $(visitor.visit::<$call>();)*
            }

            fn parse(call: $crate::rpc::Unparsed) -> Option<Self> {
                match call.method().call {
                    $($call_number => call.parse().map(Self::$call),)*
                    _ => {
                        call.refuse_as_unknown();
                        None
                    }
                }
            }
        }
    };
}
