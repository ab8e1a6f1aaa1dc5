mod autoscale;
mod meter;
mod roster;
mod spread;
