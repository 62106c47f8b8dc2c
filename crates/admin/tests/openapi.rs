//! `docs/openapi.json` is written by hand, for people. These tests keep it true.
#![allow(clippy::unwrap_used)]

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tandem_admin::api::{Buckets, HostStatus, LatencyReport, Problem, ProblemCode, Sockets, Verb};
use tandem_protocol::DiskState;

fn document() -> Value {
    serde_json::from_str(include_str!("../../../docs/openapi.json")).unwrap()
}

/// A value with every field that the schema describes, and no null.
fn example(schema: &Value) -> Value {
    if let Some(reference) = schema["$ref"].as_str() {
        return example(document().pointer(&reference[1..]).unwrap());
    }
    if let Some(properties) = schema["properties"].as_object() {
        return properties.iter().map(|(name, field)| (name.clone(), example(field))).collect();
    }
    if let Some(choice) = schema["oneOf"].get(0) {
        return example(choice);
    }
    match schema["type"].as_str().or(schema["type"][0].as_str()).unwrap() {
        "string" => schema["enum"].get(0).cloned().unwrap_or(json!("h1")),
        "integer" => json!(1),
        "number" => json!(0.5),
        "boolean" => json!(true),
        "object" => json!({ "vm": example(&schema["additionalProperties"]) }),
        "array" => json!(vec![example(&schema["items"]); Buckets::default().counts.len()]),
        other => panic!("{other} is not a type"),
    }
}

/// A field that only one side has is either refused, dropped or added on the way through.
fn assert_describes<T: DeserializeOwned + serde::Serialize>(name: &str) {
    let described = example(&document()["components"]["schemas"][name]);
    assert_eq!(json!(serde_json::from_value::<T>(described.clone()).unwrap()), described);
}

/// Refusing an unknown word, serde lists the known ones between backquotes.
fn assert_lists<T: DeserializeOwned + std::fmt::Debug>(name: &str) {
    let refusal = serde_json::from_value::<T>(json!("?")).unwrap_err().to_string();
    let words: Vec<_> = refusal.split('`').skip(3).step_by(2).collect();
    assert_eq!(document()["components"]["schemas"][name]["enum"], json!(words));
}

#[test]
fn every_body_has_exactly_the_documented_fields() {
    assert_describes::<HostStatus>("HostStatus");
    assert_describes::<LatencyReport>("LatencyReport");
    assert_describes::<Sockets>("Sockets");
    assert_describes::<Problem>("Problem");
}

#[test]
fn every_enum_has_exactly_the_documented_words() {
    assert_lists::<Verb>("Verb");
    assert_lists::<ProblemCode>("ProblemCode");
    assert_lists::<DiskState>("DiskState");
}

#[test]
fn exactly_the_routed_paths_are_documented() {
    let routes = include_str!("../src/api/routes.rs").split(".route(\"").skip(1);
    let routed: BTreeSet<_> =
        routes.map(|rest| rest.split_once('(').unwrap().0.replace("\",", "")).collect();
    let document = document();
    let documented = document["paths"].as_object().unwrap().iter().flat_map(|(path, methods)| {
        methods.as_object().unwrap().keys().map(move |method| format!("{path} {method}"))
    });
    assert_eq!(routed, documented.collect());
}
