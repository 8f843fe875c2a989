add_layer(upload DEPENDS haul_base)
