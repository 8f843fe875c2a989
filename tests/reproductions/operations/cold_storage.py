"""An S3 proxy in front of MinIO that emulates a lifecycle transition to cold storage."""

import urllib.parse

from harness import BUCKET, Minio, forward_request, make_s3_error, start_http_server


class ColdStorage:
    """As in Glacier, GET of a transitioned object fails; HEAD, LIST, PUT and DELETE work."""

    def __init__(self):
        self.minio = Minio()
        self.cold_paths = set()
        self.url = start_http_server(self.handle_request)

    def get_config(self, export_settings=""):
        return self.minio.get_config(export_settings, url=self.url)

    def transition_objects(self, includes_metadata=False):
        keys = self.minio.list_keys(includes_metadata)
        self.cold_paths |= {f"/{BUCKET}/{key}" for key in keys if not key.endswith("cluster-id")}

    def handle_request(self, request):
        path = urllib.parse.unquote(request.path.split("?")[0])
        if request.command == "GET" and path in self.cold_paths:
            return make_s3_error(403, "InvalidObjectState")
        response = forward_request(request)
        if request.command in ("PUT", "DELETE") and response[0] < 300:
            self.cold_paths.discard(path)
        return response
