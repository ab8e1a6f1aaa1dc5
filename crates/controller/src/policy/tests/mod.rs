mod autoscale;
mod container_placer;
mod fair_queue;
mod health;
mod meter;
mod segment_placer;
