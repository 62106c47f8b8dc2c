//! Refusing oversized and malformed requests, in one way on every route.

use std::time::Duration;

use axum::body::{HttpBody, to_bytes};
use axum::extract::Request;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::routes::Answer;
use super::{Problem, ProblemCode};

/// The most bytes that a body may have at `path`, and how many seconds it has to arrive.
fn limits(path: &str) -> (usize, u64) {
    match path {
        // These list every disk of a host.
        "/v1/ledger" | "/v1/takeovers" => (32 << 20, 60),
        _ => (64 << 10, 5),
    }
}

/// Reads a request's body before its route does, and gives every refusal the form of a [`Problem`].
pub(super) async fn check(request: Request, next: Next) -> Answer<Response> {
    let (head, body) = request.into_parts();
    let (most_bytes, seconds) = limits(head.uri.path());
    let too_large = || {
        Problem::new(ProblemCode::TooLarge, format!("the body may have at most {most_bytes} bytes"))
    };
    if body.size_hint().lower() > most_bytes as u64 {
        return Err(too_large());
    }
    let body = timeout(Duration::from_secs(seconds), to_bytes(body, most_bytes)).await;
    let body =
        body.map_err(|_| malformed(format!("the body did not arrive within {seconds} s")))?;
    let response = next.run(Request::from_parts(head, body.map_err(|_| too_large())?.into())).await;

    let is_json = response.headers().get(CONTENT_TYPE).is_some_and(|it| it == "application/json");
    let status = response.status();
    if is_json || !status.is_client_error() {
        return Ok(response);
    }
    let problem = match to_bytes(response.into_body(), most_bytes).await.unwrap_or_default() {
        text if text.is_empty() => {
            malformed(format!("{status}: GET /v1/openapi.json lists the routes"))
        }
        text => malformed(String::from_utf8_lossy(&text)),
    };
    Ok((status, problem).into_response())
}

pub(super) fn malformed(why: impl ToString) -> Problem {
    Problem::new(ProblemCode::BadRequest, why)
}

/// Reads a body, whatever its `Content-Type` says.
pub(super) fn from_json<T: DeserializeOwned>(body: &[u8]) -> Answer<T> {
    serde_json::from_slice(body)
        .map_err(|it| malformed(format!("the body is not the expected JSON: {it}")))
}
