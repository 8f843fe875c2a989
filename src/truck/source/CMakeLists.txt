add_layer(DEPENDS haul_upload_client)
