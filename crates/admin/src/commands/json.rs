//! A command as the admin API takes it: `{"command": "disk attach", "name": "db", "host": "h1"}`.
//!
//! Each other field is an argument of that command, with `_` for `-`. The command line's parser checks the
//! values, and the schema is made from its definitions, so the two interfaces cannot differ.

use std::any::TypeId;
use std::time::Duration;

use clap::{Arg, ArgAction, CommandFactory, Parser};
use serde_json::{Map, Value, json};

use super::Command;
use crate::units::parse_duration;

// A command, and how long it may take. A doc comment here would become help.
#[derive(Parser)]
#[command(no_binary_name = true)]
pub(crate) struct Request {
    /// Give up after this long, as in 30s or 2h
    #[arg(long, global = true, value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    #[command(subcommand)]
    pub command: Command,
}

impl Request {
    /// The error says what is wrong with `fields`.
    pub fn from_json(fields: &Map<String, Value>) -> Result<Self, String> {
        let root = <Self as CommandFactory>::command();
        let wanted = fields.get("command").and_then(Value::as_str);
        let (name, command) =
            commands(&root).find(|(name, _)| Some(&**name) == wanted).ok_or_else(|| {
                let names = Vec::from_iter(commands(&root).map(|(name, _)| name));
                format!("the field `command` must be one of: {}", names.join(", "))
            })?;
        let arguments = || command.get_arguments().chain(root.get_arguments());
        let (mut options, mut operands) = (Vec::new(), Vec::new());
        for (field, value) in fields.iter().filter(|(field, _)| *field != "command") {
            let argument = arguments().find(|it| field_of(it) == *field).ok_or_else(|| {
                let known = Vec::from_iter(arguments().map(field_of)).join(", ");
                format!("`{name}` has no field {field:.64?}: it has {known}")
            })?;
            let words =
                words_of(argument, value).map_err(|it| format!("`{field}` must be {it}"))?;
            if argument.is_positional() { &mut operands } else { &mut options }.extend(words);
        }
        // After `--`, and after an option's `=`, no text can pass for another option.
        let words =
            name.split(' ').map(String::from).chain(options).chain(["--".into()]).chain(operands);
        Self::try_parse_from(words).map_err(|error| {
            let text = error.to_string();
            let complaint =
                text.trim_start_matches("error: ").split("\n\n").next().unwrap_or_default();
            Vec::from_iter(complaint.split_whitespace()).join(" ")
        })
    }
}

/// The JSON schema of a request.
pub(crate) fn schema() -> Value {
    let root = <Request as CommandFactory>::command();
    let describe = |(name, command): (String, &clap::Command)| {
        let mut properties =
            Map::from_iter([("command".into(), json!({ "type": "string", "enum": [name] }))]);
        let mut required = vec!["command".to_owned()];
        for argument in command.get_arguments().chain(root.get_arguments()) {
            required.extend(argument.is_required_set().then(|| field_of(argument)));
            properties.insert(field_of(argument), schema_of(argument));
        }
        json!({
            "title": name, "description": command.get_about().map(ToString::to_string), "type": "object",
            "properties": properties, "required": required, "additionalProperties": false,
        })
    };
    json!({ "oneOf": Vec::from_iter(commands(&root).map(describe)) })
}

fn schema_of(argument: &Arg) -> Value {
    let parsed = argument.get_value_parser().type_id();
    let numbers =
        [TypeId::of::<u32>(), TypeId::of::<u64>(), TypeId::of::<usize>(), TypeId::of::<Duration>()];
    let choices =
        Vec::from_iter(argument.get_possible_values().iter().map(|it| json!(it.get_name())));
    let mut schema = if parsed == TypeId::of::<bool>() {
        json!({ "type": "boolean" })
    } else if numbers.iter().any(|it| parsed == *it) {
        json!({ "type": ["number", "string"] })
    } else if choices.is_empty() {
        json!({ "type": "string" })
    } else {
        json!({ "type": "string", "enum": choices })
    };
    if matches!(argument.get_action(), ArgAction::Append) {
        schema = json!({ "oneOf": [{ "type": "array", "items": schema }, schema] });
    }
    schema["description"] = argument.get_help().map(ToString::to_string).into();
    schema
}

/// Every command below `parent`, with the words that name it.
fn commands(parent: &clap::Command) -> Box<dyn Iterator<Item = (String, &clap::Command)> + '_> {
    Box::new(parent.get_subcommands().flat_map(|child| {
        let name = child.get_name();
        let itself = (!child.has_subcommands()).then(|| (name.to_owned(), child));
        commands(child)
            .map(move |(rest, command)| (format!("{name} {rest}"), command))
            .chain(itself)
    }))
}

fn field_of(argument: &Arg) -> String {
    argument.get_long().unwrap_or(argument.get_id().as_str()).replace('-', "_")
}

/// What `value` is on a command line. The error says what it should have been.
fn words_of(argument: &Arg, value: &Value) -> Result<Vec<String>, &'static str> {
    let option = argument.get_long().map(|long| format!("--{long}"));
    let word = |value: &Value| {
        let text = match value {
            Value::String(text) => text.clone(),
            Value::Number(_) | Value::Bool(_) => value.to_string(),
            _ => return Err("a string or a number"),
        };
        Ok(option.as_ref().map_or(text.clone(), |option| format!("{option}={text}")))
    };
    match (argument.get_action(), value) {
        (_, Value::Null) | (ArgAction::SetTrue, Value::Bool(false)) => Ok(Vec::new()),
        (ArgAction::SetTrue, Value::Bool(true)) => Ok(Vec::from_iter(option)),
        (ArgAction::SetTrue, _) => Err("true or false"),
        (ArgAction::Append, Value::Array(values)) => values.iter().map(word).collect(),
        _ => word(value).map(|it| vec![it]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::DiskCommand;

    fn parse(request: Value) -> Result<Request, String> {
        Request::from_json(request.as_object().unwrap())
    }

    #[test]
    fn sizes_and_times_are_numbers_or_have_units() {
        for (size, timeout) in [(json!(1 << 30), json!(120)), (json!("1G"), json!("2m"))] {
            let request = parse(
                json!({ "command": "disk resize", "name": "a", "size": size, "timeout": timeout }),
            );
            let Request { timeout, command } = request.unwrap();
            assert_eq!(timeout, Some(Duration::from_secs(120)));
            assert!(matches!(
                command,
                Command::Disk(DiskCommand::Resize { size: 0x4000_0000, .. })
            ));
        }
    }

    #[test]
    fn text_never_becomes_an_option() {
        let command =
            parse(json!({ "command": "disk remove", "name": "--discard" })).unwrap().command;
        assert!(
            matches!(command, Command::Disk(DiskCommand::Remove { name, discard: false, .. }) if name == "--discard")
        );
    }

    #[test]
    fn a_refusal_names_its_cause() {
        for (request, cause) in [
            (json!({ "command": "host run" }), "host failover"),
            (json!({ "command": "disk attach", "name": "a" }), "not provided: --host"),
            (json!({ "command": "disk drain", "name": "a", "help": true }), "no field \"help\""),
            (json!({ "command": "disk drain", "name": ["a"] }), "`name` must be a string"),
            (json!({ "command": "disk detach", "name": "a", "force": "no" }), "true or false"),
            (
                json!({ "command": "disk migrate", "name": "a", "to": "h1", "abort": true }),
                "cannot be used with",
            ),
            (json!({ "command": "disk set", "name": ["a", "b"], "weight": 0 }), "1..=10000"),
        ] {
            let refusal = parse(request).err().unwrap();
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
