# COPY stored row numbers in a new column

Independent testing of the clients and of stored data (model-run) added a column during the upload of `COPY FROM STDIN`. It received 1, 2, 3 and so on. After a replacement of the
table, the values went to the wrong columns.

**Cause.** The upload's file had the columns of the start, followed by a row number. The statement was bound again after the upload, and paired the columns by index.

**Fix.** `UploadTarget` keeps the table's id and the names of the columns. An added column is NULL, and a replacement is a `WRITE_CONFLICT`.

**Cost.** None measured.

**Test.** The cases of `COPY` in `BoundObjectsTest`.
