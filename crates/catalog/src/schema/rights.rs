//! What a role may do with an object, and how a right passes from one role to the next.
//!
//! The rules are PostgreSQL's. Each grant names its grantor, who is the owner or has the grant option.
//! Options form no cycle, so whoever takes one back can also take back all that came of it. A column's
//! grants are a list of their own in this.

use baton_values::{Oid, Result, sql_error};

use super::{
    Acl, AclItem, Directory, Header, PG_CATALOG, PUBLIC_ROLE, Predefined, Privileges, Schema,
};

/// Which of an object's grants count, beside those on the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Whole,
    Column(usize),
    AnyColumn,
}

impl Extent {
    fn takes(self, column: Option<usize>) -> bool {
        column.is_none_or(|at| self == Self::AnyColumn || self == Self::Column(at))
    }
}

impl Directory {
    /// Whether the role owns the object, or has all of `wanted` from what is `given` to each role.
    fn gathers(
        &self,
        role: Oid,
        wanted: Privileges,
        owner: Oid,
        given: impl Fn(Oid) -> Privileges,
    ) -> bool {
        if role == owner || self.is_superuser(role) {
            return true;
        }
        let mut held = given(PUBLIC_ROLE);
        self.inherits_from(role, |found| {
            held |= given(found);
            found == owner || held.contains(wanted)
        })
    }

    /// Whether `role` has every one of `wanted` on an object with this owner and list.
    pub fn allows(&self, role: Oid, wanted: Privileges, owner: Oid, acl: &Acl) -> bool {
        self.gathers(role, wanted, owner, |found| acl.of(found))
    }

    pub fn allows_in(&self, role: Oid, wanted: Privileges, schema: &Schema) -> bool {
        self.gathers(role, wanted, schema.owner, |found| match Predefined::of(found) {
            Some(Predefined::ReadAllData | Predefined::WriteAllData) => {
                schema.acl.of(found) | Privileges::USAGE
            }
            _ => schema.acl.of(found),
        })
    }

    /// For a relation or a routine.
    pub fn allows_on(&self, role: Oid, wanted: Privileges, object: &Header) -> bool {
        self.allows_within(role, wanted, object, Extent::Whole)
    }

    pub fn allows_within(
        &self,
        role: Oid,
        wanted: Privileges,
        object: &Header,
        extent: Extent,
    ) -> bool {
        self.gathers(role, wanted, object.owner, |found| {
            let own = object.acl.given(found, |column| extent.takes(column)).privileges;
            let catalog = (object.schema == PG_CATALOG).then(|| self.schema(PG_CATALOG)).flatten();
            let own = catalog.map_or(own, |it| own | it.acl.of(found) & Privileges::SELECT);
            match Predefined::of(found) {
                Some(Predefined::ReadAllData) => own | Privileges::SELECT,
                Some(Predefined::WriteAllData) if catalog.is_none() => {
                    own | Privileges::INSERT | Privileges::UPDATE | Privileges::DELETE
                }
                _ => own,
            }
        })
    }

    /// The privileges that the role may pass on, by the grants that pass a test of their column.
    fn options_by(
        &self,
        role: Oid,
        (owner, acl): (Oid, &Acl),
        counts: impl Fn(Option<usize>) -> bool,
    ) -> Privileges {
        let mut held = Privileges::empty();
        let is_owner = self.is_superuser(role)
            || self.inherits_from(role, |found| {
                held |= acl.given(found, &counts).options;
                found == owner
            });
        if is_owner { Privileges::all() } else { held }
    }

    pub fn grant_options(&self, role: Oid, object: (Oid, &Acl), extent: Extent) -> Privileges {
        self.options_by(role, object, |column| extent.takes(column))
    }

    /// In whose name the role grants or revokes `wanted`, and which of them that one can. It is the
    /// first of the role and its groups that has the most of the options.
    pub fn best_grantor(
        &self,
        role: Oid,
        wanted: Privileges,
        (owner, acl): (Oid, &Acl),
        extent: Extent,
    ) -> (Oid, Privileges) {
        if self.is_superuser(role) {
            return (owner, wanted);
        }
        let mut best = (role, Privileges::empty());
        self.inherits_from(role, |found| {
            let options = match found == owner {
                true => wanted,
                false => acl.given(found, |column| extent.takes(column)).options & wanted,
            };
            if options.bits().count_ones() > best.1.bits().count_ones() {
                best = (found, options);
            }
            options == wanted
        });
        best
    }

    pub fn grant(&self, owner: Oid, acl: &mut Acl, item: AclItem) -> Result<()> {
        if let Some(grantor) = item.grantor.filter(|_| !item.options.is_empty()) {
            // The grantor must have its options from others than the grantee.
            let mut without = acl.clone();
            for held in acl.on(item.column).filter(|held| held.grantee == item.grantee) {
                self.revoke(owner, &mut without, *held, true)?;
            }
            let own = self.options_by(grantor, (owner, &without), |it| it == item.column);
            if !own.contains(item.options) {
                return Err(sql_error!(
                    INVALID_GRANT_OPERATION,
                    "grant options cannot be granted back to your own grantor"
                ));
            }
        }
        if !item.is_implied(owner) {
            acl.add(item);
        }
        Ok(())
    }

    /// With `cascade` it also revokes what the grantee has passed on, and else that is an error.
    pub fn revoke(&self, owner: Oid, acl: &mut Acl, item: AclItem, cascade: bool) -> Result<()> {
        let mut pending = vec![item];
        while let Some(item) = pending.pop() {
            let lost = acl.subtract(item);
            if lost.is_empty() {
                continue;
            }
            let lost = lost - self.options_by(item.grantee, (owner, acl), |it| it == item.column);
            for passed in acl.on(item.column).filter(|it| it.grantor == Some(item.grantee)) {
                if !passed.privileges.intersects(lost) {
                    continue;
                } else if !cascade {
                    let error =
                        sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist");
                    return Err(error.with_hint("Use CASCADE to revoke them too."));
                }
                pending.push(AclItem { privileges: lost, options: lost, ..*passed });
            }
        }
        Ok(())
    }
}
