add_layer(agent DEPENDS haul_config haul_runtime haul_tls haul_upload)
