//! Who has been granted what on one object. Its owner always has everything.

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
    pub const ALL_ON_SEQUENCE: Self = Self::SELECT.union(Self::UPDATE).union(Self::USAGE);
    pub const ALL_ON_DATABASE: Self = Self::CREATE.union(Self::TEMPORARY).union(Self::CONNECT);
    pub const ALL_ON_SCHEMA: Self = Self::USAGE.union(Self::CREATE);

    /// As in an `aclitem`, such as `arw`.
    pub fn letters(self) -> String {
        let letters = Self::all().iter().zip("arwdDxtUCXTc".chars());
        letters.filter(|(one, _)| self.contains(*one)).map(|(_, letter)| letter).collect()
    }
}

/// Each grantee with its privileges, in order of first grant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acl(pub(crate) Vec<(Oid, Privileges)>);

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
        Acl(Vec::from_iter((self == Self::Routines).then_some((PUBLIC_ROLE, Privileges::EXECUTE))))
    }
}

impl Acl {
    pub fn grants(&self) -> &[(Oid, Privileges)] {
        &self.0
    }

    pub fn of(&self, grantee: Oid) -> Privileges {
        self.0.iter().find(|grant| grant.0 == grantee).map(|grant| grant.1).unwrap_or_default()
    }

    pub fn grant(&mut self, grantee: Oid, privileges: Privileges) {
        match self.0.iter_mut().find(|grant| grant.0 == grantee) {
            Some(grant) => grant.1 |= privileges,
            None => self.0.push((grantee, privileges)),
        }
    }

    /// Grants or revokes. An owner has its rights without a grant.
    pub fn change(&mut self, owner: Oid, grantees: &[Oid], privileges: Privileges, revoke: bool) {
        for &grantee in grantees.iter().filter(|grantee| **grantee != owner) {
            if revoke { self.revoke(grantee, privileges) } else { self.grant(grantee, privileges) }
        }
    }

    /// An owner's rights go with the object. If a grant to it were kept, it would outlast them.
    pub fn change_owner(&mut self, owner: &mut Oid, new: Oid) {
        self.0.retain(|(grantee, _)| ![*owner, new].contains(grantee));
        *owner = new;
    }

    pub fn revoke(&mut self, grantee: Oid, privileges: Privileges) {
        self.0.retain_mut(|grant| {
            if grant.0 == grantee {
                grant.1 -= privileges;
            }
            !grant.1.is_empty()
        });
    }
}
