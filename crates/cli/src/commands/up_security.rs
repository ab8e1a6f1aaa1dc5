//! Holds a folder of `anabranch up` to the security that it last had.
//!
//! Releases 0.1.0 and 0.2.0 kept no record of that. If one of their folders has ever been secure, only the user can say
//! whether it still is: by `--secure`, or else by `--change-security`.

use std::path::Path;

use anabranch_registry::{Registry, Security, Tokens};
use anyhow::{Result, bail};

/// What a folder shows of its earlier starts.
#[derive(Clone, Copy)]
pub struct EarlierStarts {
    left_certificates: bool,
}

impl EarlierStarts {
    /// A secure start makes certificates, so this must come first.
    pub fn of(folder: &Path) -> Self {
        Self { left_certificates: folder.join("certs").try_exists().unwrap_or(true) }
    }

    pub async fn require_same(self, registry: &Registry, folder: &Path, is_secure: bool) -> Result<()> {
        // Certificates can be deleted, and tokens revoked.
        let may_be_secure = self.left_certificates || !Tokens::list(registry).await?.is_empty();
        let folder = folder.display();
        match (Security::find_or_record(registry, may_be_secure).await?, is_secure) {
            (true, false) => bail!(
                "the cluster in {folder} has been run with --secure. If its last start had that flag, give it again. If \
                 an earlier release has since run it without, or to turn security off, add --change-security. When \
                 security differs from the last start's, whatever a named writer replays is stored again"
            ),
            (false, true) => bail!(
                "the cluster in {folder} has been run without --secure, so start it in that way. To turn security on, \
                 add --change-security; whatever a named writer then replays is stored again"
            ),
            _ => Ok(()),
        }
    }
}
