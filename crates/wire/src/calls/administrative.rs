//! Which calls are administrative, and so go in the [access log](crate::access_log).

use std::fmt::{Debug, Write};

use super::{control, events, file_store, tokens};
use crate::access_log::Clipped;
use crate::rpc::{Call, CallVisitor, Method, Unparsed};

/// A larger request is logged by its name alone.
const MAX_DECODED_BYTES: usize = 64 << 10;

/// `None` unless the call is administrative. No such request holds a secret.
pub fn describe(call: &Unparsed) -> Option<String> {
    macro_rules! one_of {
        ($($request:ty),*) => {
            match call.method() {
                $(<$request>::METHOD => Some(request::<$request>(call)),)*
                _ => None,
            }
        };
    }
    one_of!(
        control::CreateStream,
        control::ConfigureStream,
        control::ChangeTopic,
        control::DeleteStream,
        control::Scale,
        control::SetCompaction,
        control::DeleteGroup,
        control::ResetGroup,
        control::EvictMember,
        control::SkipEvent,
        control::GiveUpPieces,
        control::AcceptLosses,
        control::ChangeNode,
        control::FreeClient,
        control::RotateKey,
        control::HoldForBackup,
        control::DelayDeletions,
        tokens::CreateToken,
        tokens::ListTokens,
        tokens::RevokeToken,
        tokens::ResumeTokens,
        events::UnlockWriters,
        tokens::SetQuotas,
        control::BeginBackupCut,
        control::NoteBackupFolder,
        file_store::SetConditions
    )
}

fn request<C: Call + Debug>(call: &Unparsed) -> String {
    let request = (call.head_bytes() <= MAX_DECODED_BYTES).then(|| call.peek::<C>().ok()).flatten();
    let Some(request) = request else { return name(C::METHOD) };
    let mut text = Clipped::default();
    write!(text, "{request:?}").ok();
    text.0
}

pub fn name(method: Method) -> String {
    struct Search(Method, Option<&'static str>);

    impl CallVisitor for Search {
        fn visit<C: Call>(&mut self) {
            if C::METHOD == self.0 {
                self.1 = std::any::type_name::<C>().rsplit("::").next();
            }
        }
    }

    let mut search = Search(method, None);
    super::visit_all(&mut search);
    search.1.map_or_else(|| format!("call {}.{}", method.service, method.call), String::from)
}
