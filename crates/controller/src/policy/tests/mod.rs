mod autoscale;
mod fair_queue;
mod health;
mod meter;
mod roster;
mod spread;
