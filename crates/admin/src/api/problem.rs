//! How a refusal or an error becomes an answer.

use axum::Json;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tandem_protocol::Refusal;
use tandem_runtime::Stopped;

use super::{Problem, ProblemCode};
use crate::Error;

impl Problem {
    pub(super) fn new(code: ProblemCode, message: impl ToString) -> Self {
        Self { code, reason: None, message: message.to_string() }
    }

    /// Whether the command was refused only because another has come since its caller read the entry.
    pub(crate) fn is_overtaken(&self) -> bool {
        self.reason.as_deref() == Some((&Refusal::ChangedMeanwhile).into())
    }

    /// Whether the host lacks the route that was asked for, as one of an earlier release may.
    pub(super) fn is_unknown_route(&self) -> bool {
        self.code == ProblemCode::BadRequest && self.message.starts_with("404 ")
    }

    pub(super) fn unavailable(message: impl ToString) -> Self {
        Self::new(ProblemCode::Unavailable, message)
    }
}

impl From<Stopped> for Problem {
    fn from(stopped: Stopped) -> Self {
        Self::unavailable(stopped)
    }
}

impl From<Error> for Problem {
    fn from(error: Error) -> Self {
        match error {
            Error::TimedOut { waiting, .. } => Self::unavailable(waiting),
            _ => Self {
                reason: Some(error.code().into()),
                ..Self::new(ProblemCode::Conflict, error)
            },
        }
    }
}

impl From<Refusal> for Problem {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::NoSuchDisk => ProblemCode::NoSuchDisk,
            Refusal::NotOwner => ProblemCode::NotOwner,
            Refusal::NotAttached => ProblemCode::NotAttached,
            Refusal::DataLost(_) => ProblemCode::DataLost,
            _ => ProblemCode::Conflict,
        };
        Self { reason: Some(<&str>::from(&refusal).into()), ..Self::new(code, refusal) }
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let status = match self.code {
            ProblemCode::Forbidden => StatusCode::FORBIDDEN,
            ProblemCode::NoSuchDisk | ProblemCode::NoSuchOperation => StatusCode::NOT_FOUND,
            ProblemCode::BadRequest => StatusCode::BAD_REQUEST,
            ProblemCode::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
            ProblemCode::Unavailable | ProblemCode::NoPath => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::CONFLICT,
        };
        (status, Json(self)).into_response()
    }
}
