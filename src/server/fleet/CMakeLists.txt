add_layer(DEPENDS haul_server_api)
