use std::sync::Arc;

/// A state machine on a log. Its state runs ahead of what is durable, and a new owner starts from what is.
#[derive(Clone, Debug, PartialEq, Hash)]
pub(super) struct Log<T> {
    proposed: Arc<T>,
    durable: Arc<T>,
}

impl<T: Clone + PartialEq> Log<T> {
    pub fn new(state: T) -> Self {
        let state = Arc::new(state);
        Self { proposed: state.clone(), durable: state }
    }

    pub fn proposed(&self) -> &T {
        &self.proposed
    }

    pub fn durable(&self) -> &T {
        &self.durable
    }

    pub fn propose(&mut self) -> &mut T {
        Arc::make_mut(&mut self.proposed)
    }

    pub fn lags(&self) -> bool {
        self.proposed != self.durable
    }

    pub fn sync(&mut self) {
        self.durable = self.proposed.clone();
    }

    pub fn fail_over(&mut self) {
        self.proposed = self.durable.clone();
    }
}
