//! What a pipeline whose commit has arrived is known to do, and so may post.

use baton_tree::Tree;

use crate::Transaction;

#[derive(Default)]
pub struct Outlook {
    /// It locks no contended row, so no queue forms behind it while it waits for a holder.
    pub may_post: bool,
    /// Counts the times that it has been set.
    pub revision: u32,
}

impl Transaction {
    /// Call this before the pipeline gathers its leaves, and again if the plan may have changed
    /// meanwhile. It then stops waiting for the leaves that it can post to.
    pub fn set_course(&self, may_post: bool) {
        let mut outlook = self.0.outlook.borrow_mut();
        (outlook.may_post, outlook.revision) = (may_post, outlook.revision + 1);
    }

    /// Whether the pipeline can do without the leaf of a key that it is going to write.
    pub(crate) fn will_post(&self, tree: Tree, key: &[u8], is_entry: bool) -> bool {
        self.0.outlook.borrow().may_post && is_entry && self.node().post_target(tree, key).is_some()
    }
}
