# Python 0.4.0's `export_model` omits the hashed weights

- **Found by:** an independent model tester.
- **Symptom:** For a job with hashed columns, it returns the dense weights without an error.
- **Cause:** That release does not know the response's fields `hashed_weights` and `latest_values`, and Protocol Buffers ignores unknown fields.
- **Why no node can refuse it:** A mock sink recorded `export_model` of 0.4.0 (b5c4f279) and `export_hashed_model` of 205fe471. Each made one call of `Admin/ExportModel`, with an empty request, the same headers and the same deadline. The second must succeed, so a sink must send both the same response. Every field of it that 0.4.0 reads has the same type in 205fe471, so no response fails only in the former.
- **Rejected:** A request field that accepts hashed weights, which would refuse the clients of 205fe471. NaN as the dense weight of a hashed column, which those clients could not import again.
- **Limit:** The cluster loses nothing: it refuses an import without the hashed weights. Later clients raise `ClientError` from `export_model`.
