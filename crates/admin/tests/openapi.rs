//! `docs/openapi.json` is generated. These tests keep it current and whole.

use serde_json::Value;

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
