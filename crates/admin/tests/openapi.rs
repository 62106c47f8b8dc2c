//! `docs/openapi.json` is generated. These tests keep it current and whole.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tandem_admin::api::{Buckets, HostStatus, LatencyReport, Problem, Sockets};

#[test]
fn the_published_document_is_the_one_that_hosts_serve() {
    let is_current = include_str!("../../../docs/openapi.json") == tandem_admin::api::openapi();
    assert!(is_current, "docs/openapi.json is out of date: run `make openapi`");
}

#[test]
fn every_reference_names_a_schema_in_the_document() -> serde_json::Result<()> {
    let text = tandem_admin::api::openapi();
    let document: Value = serde_json::from_str(&text)?;
    let references: Vec<_> = text.split('"').filter_map(|it| it.strip_prefix("#/")).collect();
    assert!(!references.is_empty());
    for reference in references {
        assert!(document.pointer(&format!("/{reference}")).is_some(), "{reference} is missing");
    }
    Ok(())
}

/// A value with every field that the schema describes, and no null.
fn example(document: &Value, schema: &Value) -> Value {
    let example = |schema| example(document, schema);
    if let Some(reference) = schema["$ref"].as_str() {
        return example(document.pointer(&reference[1..]).expect("the reference is sound"));
    }
    if let Some(properties) = schema["properties"].as_object() {
        return properties.iter().map(|(name, field)| (name.clone(), example(field))).collect();
    }
    if let Some(choices) = schema["oneOf"].as_array() {
        return example(choices.iter().find(|it| it["type"] != "null").expect("there is a choice"));
    }
    match schema["type"].as_str().or(schema["type"][0].as_str()) {
        Some("string") => schema["enum"].get(0).cloned().unwrap_or(json!("h1")),
        Some("integer") => json!(1),
        Some("number") => json!(0.5),
        Some("boolean") => json!(true),
        Some("object") => json!({ "vm": example(&schema["additionalProperties"]) }),
        Some("array") => json!(vec![example(&schema["items"]); Buckets::default().counts.len()]),
        _ => panic!("{schema} has no known type"),
    }
}

/// A field that only one side has is either refused, dropped or added on the way through.
fn assert_describes<T: DeserializeOwned + Serialize>(name: &str) -> serde_json::Result<()> {
    let document: Value = serde_json::from_str(&tandem_admin::api::openapi())?;
    let described = example(&document, &document["components"]["schemas"][name]);
    assert_eq!(json!(serde_json::from_value::<T>(described.clone())?), described);
    Ok(())
}

/// A schema is derived apart from its type's serialization, and can be overridden by hand.
#[test]
fn every_body_has_exactly_the_documented_fields() -> serde_json::Result<()> {
    assert_describes::<HostStatus>("HostStatus")?;
    assert_describes::<LatencyReport>("LatencyReport")?;
    assert_describes::<Sockets>("Sockets")?;
    assert_describes::<Problem>("Problem")
}

#[test]
fn every_request_that_may_change_something_says_that_a_key_can_be_refused() -> serde_json::Result<()>
{
    let document: Value = serde_json::from_str(&tandem_admin::api::openapi())?;
    for (path, methods) in document["paths"].as_object().into_iter().flatten() {
        let post = methods.get("post");
        assert!(post.is_none_or(|it| it["responses"]["403"].is_object()), "{path}");
    }
    Ok(())
}
