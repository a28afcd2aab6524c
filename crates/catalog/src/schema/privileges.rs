//! Who has been granted what on one object. Its owner always has everything.

use std::collections::BTreeSet;

use baton_values::Oid;

/// The grantee that stands for every role.
pub const PUBLIC_ROLE: Oid = 0;

bitflags::bitflags! {
    /// In the order of their letters in an `aclitem`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Privileges: u16 {
        const INSERT = 1;
        const SELECT = 1 << 1;
        const UPDATE = 1 << 2;
        const DELETE = 1 << 3;
        const TRUNCATE = 1 << 4;
        const REFERENCES = 1 << 5;
        const TRIGGER = 1 << 6;
        const USAGE = 1 << 7;
        const CREATE = 1 << 8;
        const EXECUTE = 1 << 9;
        const TEMPORARY = 1 << 10;
        const CONNECT = 1 << 11;
    }
}

impl Privileges {
    pub const ALL_ON_TABLE: Self = Self::from_bits_retain(Self::USAGE.bits() - 1);
    pub const ALL_ON_COLUMN: Self =
        Self::SELECT.union(Self::INSERT).union(Self::UPDATE).union(Self::REFERENCES);
    pub const ALL_ON_SEQUENCE: Self = Self::SELECT.union(Self::UPDATE).union(Self::USAGE);
    pub const ALL_ON_DATABASE: Self = Self::CREATE.union(Self::TEMPORARY).union(Self::CONNECT);
    pub const ALL_ON_SCHEMA: Self = Self::USAGE.union(Self::CREATE);
}

/// What one role has given to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AclItem {
    pub grantee: Oid,
    pub privileges: Privileges,
    /// Those of them that the grantee may pass on.
    pub options: Privileges,
    /// `None` is the object's owner, whoever that is.
    pub grantor: Option<Oid>,
    /// The position of the one column that it is for.
    pub column: Option<usize>,
}

impl AclItem {
    /// An owner's grant on a whole object.
    pub fn plain(grantee: Oid, privileges: Privileges) -> Self {
        Self { grantee, privileges, ..Self::default() }
    }

    /// As in an `aclitem`, such as `ar*w`.
    pub fn letters(&self) -> String {
        let mut text = String::new();
        for (one, letter) in Privileges::all().iter().zip("arwdDxtUCXTc".chars()) {
            text.extend(self.privileges.contains(one).then_some(letter));
            text.extend(self.options.contains(one).then_some('*'));
        }
        text
    }

    fn is_twin_of(&self, other: &Self) -> bool {
        (self.grantee, self.grantor, self.column) == (other.grantee, other.grantor, other.column)
    }

    /// An owner has these rights without a grant.
    pub fn is_implied(&self, owner: Oid) -> bool {
        self.is_twin_of(&Self::plain(owner, self.privileges))
    }
}

/// The grants on an object and on its columns, in order of first grant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acl(pub(crate) Vec<AclItem>);

/// What a role's new objects of one class are granted from the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DefaultPrivileges {
    pub oid: Oid,
    pub creator: Oid,
    /// `None` for every schema.
    pub schema: Option<Oid>,
    pub class: ObjectClass,
    /// That for every schema takes the place of [`ObjectClass::initial_acl`]. Another adds to it.
    pub acl: Acl,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectClass {
    /// And views.
    Tables,
    Sequences,
    Routines,
}

impl ObjectClass {
    pub fn all_privileges(self) -> Privileges {
        match self {
            Self::Tables => Privileges::ALL_ON_TABLE,
            Self::Sequences => Privileges::ALL_ON_SEQUENCE,
            Self::Routines => Privileges::EXECUTE,
        }
    }

    /// What a new object is granted where no default privileges say otherwise.
    pub fn initial_acl(self) -> Acl {
        match self {
            Self::Routines => Acl::public(Privileges::EXECUTE),
            _ => Acl::default(),
        }
    }
}

impl Acl {
    pub fn public(privileges: Privileges) -> Self {
        Self(vec![AclItem::plain(PUBLIC_ROLE, privileges)])
    }

    /// The grants on one column, or else those on the whole object.
    pub fn on(&self, column: Option<usize>) -> impl Iterator<Item = &AclItem> {
        baton_values::meter::spend(self.0.len() / 16);
        self.0.iter().filter(move |item| item.column == column)
    }

    /// The columns that have grants of their own, in rising order.
    pub fn columns(&self) -> BTreeSet<usize> {
        self.0.iter().filter_map(|item| item.column).collect()
    }

    /// What has been granted to this very role, in the items that pass a test of their column.
    pub(crate) fn given(&self, grantee: Oid, counts: impl Fn(Option<usize>) -> bool) -> AclItem {
        let items = self.0.iter().filter(|item| item.grantee == grantee && counts(item.column));
        items.fold(AclItem::plain(grantee, Privileges::empty()), |sum, item| AclItem {
            privileges: sum.privileges | item.privileges,
            options: sum.options | item.options,
            ..sum
        })
    }

    /// What has been granted to this very role on the whole object.
    pub fn of(&self, grantee: Oid) -> Privileges {
        self.given(grantee, |column| column.is_none()).privileges
    }

    pub fn names(&self, role: Oid) -> bool {
        self.0.iter().any(|item| item.grantee == role || item.grantor == Some(role))
    }

    pub fn grant(&mut self, grantee: Oid, privileges: Privileges) {
        self.add(AclItem::plain(grantee, privileges));
    }

    pub fn add(&mut self, new: AclItem) {
        match self.0.iter_mut().find(|item| item.is_twin_of(&new)) {
            Some(item) => {
                item.privileges |= new.privileges;
                item.options |= new.options;
            }
            None => self.0.extend((!new.privileges.is_empty()).then_some(new)),
        }
    }

    /// Takes away these privileges with their options, and these options. Returns the options that went.
    pub fn subtract(&mut self, gone: AclItem) -> Privileges {
        let Some(at) = self.0.iter().position(|item| item.is_twin_of(&gone)) else {
            return Privileges::empty();
        };
        let item = &mut self.0[at];
        let lost = item.options & (gone.privileges | gone.options);
        item.privileges -= gone.privileges;
        item.options -= lost;
        if item.privileges.is_empty() {
            self.0.remove(at);
        }
        lost
    }

    pub fn revoke(&mut self, grantee: Oid, privileges: Privileges) {
        self.subtract(AclItem::plain(grantee, privileges));
    }

    pub fn forget_column(&mut self, column: usize) {
        self.0.retain(|item| item.column != Some(column));
    }

    /// The new owner takes the old one's place, as a grantor and as a grantee.
    pub fn change_owner(&mut self, owner: &mut Oid, new: Oid) {
        let old = std::mem::replace(owner, new);
        for mut item in std::mem::take(&mut self.0) {
            item.grantor.take_if(|grantor| *grantor == new);
            item.grantee = if item.grantee == old { new } else { item.grantee };
            if !item.is_implied(new) {
                self.add(item);
            }
        }
    }
}
