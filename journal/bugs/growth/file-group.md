# file-group: `cluster add --hosts` is refused for an owner outside the group of the cluster file

A regression of the fix for admin-3. Only a member may give a file to a group, so an owner outside the file's group was refused, as a review found. If the group has the same permissions as all others, it is now dropped instead. Otherwise the error asks for root, since the service may read the file through that group. `TestUpdateByAnOwnerOutsideTheGroup` fails without this.
