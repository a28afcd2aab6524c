//! Who may log in from where, and how. The rules are written as in PostgreSQL's `pg_hba.conf`.

mod words;

use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use parking_lot::RwLock;

use self::words::{Field, Word};
use crate::LineError;
use crate::authorities::Shown;

/// In bytes. A client's longer name is cut.
pub(crate) const LONGEST_NAME: usize = 63;

/// Until some are set, everybody may try a password. Clones share them, and so see them renewed.
#[derive(Clone, Debug, Default)]
pub struct LoginRules(Arc<RwLock<Option<Vec<Rule>>>>);

/// What is known of a client before it has proved anything.
#[derive(Clone)]
pub(crate) struct Applicant {
    pub user: String,
    pub database: String,
    pub address: IpAddr,
    pub uses_tls: bool,
    pub shown: Shown,
}

/// What a rule asks of a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Demand {
    pub password: bool,
    pub certificate: Certified,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Certified {
    No,
    InAnyName,
    InUsersName,
}

#[derive(Debug)]
struct Rule {
    /// `None` takes both.
    uses_tls: Option<bool>,
    databases: Vec<Word>,
    users: Vec<Word>,
    /// `None` is every address.
    network: Option<IpNet>,
    /// `None` rejects.
    demand: Option<Demand>,
}

impl Demand {
    const PASSWORD: Self = Self { password: true, certificate: Certified::No };

    pub fn is_certificate_enough(self, applicant: &Applicant) -> bool {
        match (self.certificate, &applicant.shown) {
            (Certified::No, _) | (Certified::InAnyName, Shown::Certified(_)) => true,
            (Certified::InUsersName, Shown::Certified(name)) => *name == applicant.user,
            (_, Shown::Nothing | Shown::Doubted(_)) => false,
        }
    }

    /// As the audit log has it.
    pub fn method(self) -> &'static str {
        match (self.password, self.certificate) {
            (true, Certified::No) => "password",
            (true, _) => "password and certificate",
            (false, _) => "certificate",
        }
    }
}

impl LoginRules {
    /// Goes by the rules in this text from now on, unless it has a fault.
    pub fn set(&self, text: &str) -> Result<(), LineError> {
        let mut rules = Vec::new();
        for (line, fields) in words::lines(text)? {
            rules.extend(Rule::read(&fields).map_err(|fault| LineError::new(line, fault))?);
        }
        // A file that is being written may be empty for a moment.
        if rules.is_empty() {
            return Err(LineError::new(1, "there is no rule for any host"));
        }
        *self.0.write() = Some(rules);
        Ok(())
    }

    pub(crate) fn are_set(&self) -> bool {
        self.0.read().is_some()
    }

    /// That of the first rule for this client. `None` if it is rejected, or if no rule is for it.
    /// `is_member` says whether the user is a member of the role with a name.
    pub(crate) fn demand(
        &self,
        applicant: &Applicant,
        is_member: impl Fn(&str) -> bool,
    ) -> Option<Demand> {
        match &*self.0.read() {
            None => Some(Demand::PASSWORD),
            Some(rules) => rules.iter().find(|rule| rule.is_for(applicant, &is_member))?.demand,
        }
    }
}

/// The standard library refuses a leading zero in an address, which PostgreSQL takes for octal.
fn network(text: &str) -> Option<IpNet> {
    let (address, length) = text.split_once('/')?;
    IpNet::new(address.parse().ok()?, length.parse().ok()?).ok()
}

/// Refuses a name that would match nobody here, but somebody in PostgreSQL or in the writer's mind.
fn require_plain(word: &Word) -> Result<(), String> {
    let fault = if word.text.starts_with('/') {
        "is a pattern, which is not supported"
    } else if word.bare().starts_with('@') {
        "is not supported: list the names that the file has"
    } else if word.bare().strip_prefix('+').unwrap_or(&word.text).len() > LONGEST_NAME {
        &format!("is longer than a name's {LONGEST_NAME} bytes")
    } else {
        return Ok(());
    };
    Err(format!("\"{}\" {fault}", word.text))
}

impl Rule {
    /// `None` for a line that no connection can match.
    fn read(fields: &[Field]) -> Result<Option<Self>, String> {
        let single = |at: usize, what: &str| match fields.get(at).map(|list| &list[..]) {
            Some([word]) => Ok(word.text.as_str()),
            Some(_) => Err(format!("there must be one {what}")),
            None => Err(format!("the {what} is missing")),
        };
        let uses_tls = match fields.first().map(|_| single(0, "kind of connection")).transpose()? {
            None | Some("local") => return Ok(None),
            Some("host") => None,
            Some("hostssl") => Some(true),
            Some("hostnossl") => Some(false),
            Some(other) => return Err(format!("\"{other}\" is not host, hostssl or hostnossl")),
        };
        let network = match single(3, "address")? {
            _ if fields[3][0].bare() == "all" => None,
            text => Some(network(text).ok_or_else(|| {
                format!("\"{text}\" is not all, or a network such as 10.1.0.0/16 or ::1/128")
            })?),
        };
        let mut demand = match single(4, "method")? {
            "reject" => None,
            "scram-sha-256" => Some(Demand::PASSWORD),
            "cert" => Some(Demand { password: false, certificate: Certified::InUsersName }),
            other => return Err(format!("\"{other}\" is not scram-sha-256, cert or reject")),
        };
        for at in 5..fields.len() {
            match (single(at, "option")?, &mut demand) {
                ("clientcert=verify-full", Some(it)) => it.certificate = Certified::InUsersName,
                ("clientcert=verify-ca", Some(it)) if it.password => {
                    it.certificate = Certified::InAnyName;
                }
                (other, _) => return Err(format!("this method has no option \"{other}\"")),
            }
        }
        if demand.is_some_and(|it| it.certificate != Certified::No) && uses_tls != Some(true) {
            return Err("only a hostssl rule can ask for a certificate".into());
        }
        let [databases, users] = [1, 2].map(|at| fields[at].clone());
        databases.iter().chain(&users).try_for_each(require_plain)?;
        Ok(Some(Self { uses_tls, databases, users, network, demand }))
    }

    fn is_for(&self, applicant: &Applicant, is_member: &impl Fn(&str) -> bool) -> bool {
        let Applicant { user, database, address, uses_tls, .. } = applicant;
        let is_database = |word: &Word| match word.bare() {
            "all" => true,
            "sameuser" => database == user,
            "samerole" | "samegroup" => is_member(database),
            // That stands for physical replication.
            "replication" => false,
            _ => word.text == *database,
        };
        let is_user = |word: &Word| match word.bare().strip_prefix('+') {
            Some(group) => is_member(group),
            None => word.bare() == "all" || word.text == *user,
        };
        self.uses_tls.is_none_or(|wanted| wanted == *uses_tls)
            && self.network.is_none_or(|network| network.contains(&address.to_canonical()))
            && self.databases.iter().any(is_database)
            && self.users.iter().any(is_user)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_rule_for_a_client_decides() {
        let rules = LoginRules::default();
        let text = "local all all peer
            host all all 10.9.0.0/16 reject # the guests' network
            hostssl shop, \"all\" +clerks 10.0.0.0/8 cert
            hostnossl sameuser all ::1/128 scram-sha-256
            hostssl all baton,\"+odd # one\" all scram-sha-256 clientcert=verify-ca";
        rules.set(text).unwrap();
        for (user, database, address, uses_tls, method) in [
            ("clerk", "shop", "10.1.2.3", true, Some("certificate")),
            ("clerk", "all", "::ffff:10.1.2.3", true, Some("certificate")),
            ("clerk", "other", "10.1.2.3", true, None),
            ("clerk", "shop", "10.1.2.3", false, None),
            ("clerk", "shop", "11.1.2.3", true, None),
            ("guest", "shop", "10.1.2.3", true, None),
            ("baton", "shop", "10.9.2.3", true, None),
            ("baton", "shop", "10.8.2.3", true, Some("password and certificate")),
            ("+odd # one", "shop", "::2", true, Some("password and certificate")),
            ("ann", "ann", "::1", false, Some("password")),
            ("ann", "shop", "::1", false, None),
        ] {
            let (name, address) = (user.to_owned(), address.parse().unwrap());
            let database = database.to_owned();
            let applicant =
                Applicant { user: name, database, address, uses_tls, shown: Shown::Nothing };
            let demand = rules.demand(&applicant, |group| (user, group) == ("clerk", "clerks"));
            assert_eq!(demand.map(Demand::method), method, "{user} from {address}");
        }
    }

    #[test]
    fn a_fault_is_named_with_its_line_and_changes_nothing() {
        for (line, fault) in [
            ("host all all all trust", "\"trust\" is not scram-sha-256, cert or reject"),
            ("host all all all cert", "only a hostssl rule"),
            ("hostssl all all all cert clientcert=verify-ca", "no option"),
            ("hostssl all all all cert map=staff", "no option \"map=staff\""),
            ("host all all example.com reject", "is not all, or a network"),
            ("host all all 10.0.0.0 255.0.0.0 reject", "is not all, or a network"),
            ("host all @admins all reject", "\"@admins\" is not supported"),
            ("host all all", "the address is missing"),
            ("host \"all all all reject", "a quote is not closed"),
            ("hostgssenc all all all reject", "is not host"),
        ] {
            let rules = LoginRules::default();
            let error = rules.set(&format!("\n{line}")).unwrap_err().to_string();
            assert!(error.starts_with("line 2: ") && error.contains(fault), "{error}");
            assert!(!rules.are_set());
        }
        assert!(LoginRules::default().set("# nothing yet").is_err());
    }
}
