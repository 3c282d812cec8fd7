# Cells and stripes on 25 machines and more

## Questions that fewer machines can't answer

One machine runs 25 nodes only at a small part of their load, and five machines make only one cell.

1. Do five cells hold five times one cell's load? What grows with the cluster: a machine's CPU, its lag, or the time to start a job?
2. What makes streams late when a rack is lost, so that every cell loses a machine at once, while two others are slow?
3. Does one striped stream's highest rate rise with the machines, from 5 to 10 and 20? How does its tail grow, given that a stall of any of them delays it?
