add_layer(send DEPENDS haul_runtime haul_tls haul_upload)
