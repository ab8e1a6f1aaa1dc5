mod autoscale;
mod fair_queue;
mod meter;
mod roster;
mod spread;
