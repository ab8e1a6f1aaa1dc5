mod autoscale;
mod container_placer;
mod fair_queue;
mod health;
mod meter;
mod overload;
mod segment_placer;
mod stand_ins;
