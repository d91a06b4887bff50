# Final review of listings and sync for 0.4.0

A reviewer who wrote none of the code read the changes after acb8e4a2, and found [deleted-span-views](../bugs/listing/deleted-span-views.md).
