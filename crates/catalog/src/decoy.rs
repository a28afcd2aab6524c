//! The key from which a log-in makes up a salt for a user who doesn't exist. It must last as long as
//! the roles' salts do, or a change would show which names are theirs.

use baton_values::Result;

use crate::Access;
use crate::store::DECOY_KEY;

impl Access {
    pub async fn decoy_key(&self) -> Result<Option<String>> {
        self.store().get(DECOY_KEY).await
    }

    /// The first to be stored stays.
    pub async fn keep_decoy_key(&self, key: String) -> Result<()> {
        self.store().insert(DECOY_KEY, &key).await.map(drop)
    }
}
